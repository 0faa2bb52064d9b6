// Package operations tests, with real processes, how a cluster is installed, watched and changed.
// With -artifacts, the page tests keep their screenshots.
package operations
