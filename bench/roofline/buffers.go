//go:build linux

package main

import "golang.org/x/sys/unix"

const (
	bufferBytes = 64 << 10
	// bufferCount covers the bytes that a worker has in flight, which zero-copy sends occupy until they are acknowledged.
	bufferCount = 16384
)

// bufferPool holds the ciphertext that the kernel reads after a turn has ended.
type bufferPool struct {
	memory []byte
	// freeIndexes is a stack, so that the next buffer is likely in the processor's cache.
	freeIndexes []int
}

func newBufferPool() bufferPool {
	p := bufferPool{memory: mapMemory(-1, 0, bufferCount*bufferBytes, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)}
	_ = unix.Madvise(p.memory, unix.MADV_HUGEPAGE) // Small pages work too.
	for index := range bufferCount {
		p.freeIndexes = append(p.freeIndexes, index)
	}
	return p
}

// takeBuffer returns the empty buffer that the next popIndex removes from the pool.
func (p *bufferPool) takeBuffer() []byte {
	start := p.freeIndexes[len(p.freeIndexes)-1] * bufferBytes
	return p.memory[start : start : start+bufferBytes]
}

func (p *bufferPool) popIndex() int {
	index := p.freeIndexes[len(p.freeIndexes)-1]
	p.freeIndexes = p.freeIndexes[:len(p.freeIndexes)-1]
	return index
}
