//go:build !linux

package server

import "github.com/segrelay/segrelay/internal/transport"

// configureListener does nothing: the TCP options in Options are specific to Linux.
func configureListener(int, *transport.Options) error { return nil }
