// Package wakeup has the non-blocking operations on channels that only wake a goroutine.
package wakeup

// Send wakes the receiver of channel, which has capacity 1. Calls that precede one receive coalesce.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel is closed. Nothing may ever be sent on it. A nil channel is not closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
