// Package ingest tests what viewers receive when real and scripted encoders
// push to a publisher process, through origin and edge processes.
package ingest
