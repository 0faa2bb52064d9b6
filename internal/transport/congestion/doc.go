// Package congestion selects and restarts the TCP congestion control of a socket on Linux.
package congestion
