// Package parts tests low-latency HLS on clusters of real processes: an encoder pushes synthetic parts, and viewers
// follow them with blocking reloads and preload hints while nodes and publishers fail.
package parts
