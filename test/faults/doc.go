// Package faults checks the promises of docs/guarantees.md on real processes while parents fail.
package faults
