// Package zerocopy sends one body to many sockets on Linux without copying it for each.
//
// A body is copied once into kernel pages that a pipe holds. Each send duplicates references to
// those pages with tee(2) and moves them to the socket with splice(2). The pages are never mapped
// into the process and never written again, and the kernel frees them only after the last socket
// has released them. No memory that a slow reader is still being sent can therefore be reused.
//
// The copy goes through a Unix socket, because that yields 32 KiB pipe buffers where write(2),
// vmsplice(2) and sendfile(2) yield 4 KiB ones, which nearly halves the cost of a send. See
// journal/design/transport/send-path.md.
package zerocopy
