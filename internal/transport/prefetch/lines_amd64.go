package prefetch

// loadLines prefetches the cache lines of byteCount bytes at address.
func loadLines(address uintptr, byteCount int)
