//go:build !linux

package transport

// configureListener does nothing: the TCP options in Options are specific to Linux.
func configureListener(int, *Options) error { return nil }
