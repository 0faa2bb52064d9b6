// Package poller is a Linux epoll instance that cooperates with the Go scheduler.
package poller
