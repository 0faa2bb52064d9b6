//go:build !amd64

package prefetch

func loadLines(uintptr, int) {}
