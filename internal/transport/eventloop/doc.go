// Package eventloop is the Linux engine: each of a few goroutines serves many sockets with epoll.
package eventloop
