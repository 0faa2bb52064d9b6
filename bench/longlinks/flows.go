//go:build linux

package main

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/segrelay/segrelay/internal/transport/congestion"
)

// startCompetingFlows starts count endless downloads from a server's host, and returns the sum of their received bytes.
// They end with the process.
func startCompetingFlows(ctx context.Context, listenHost, publicHost string, count int) (*atomic.Int64, error) {
	selectCUBIC := func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(fd uintptr) { err = congestion.SelectAlgorithm(int(fd), "cubic") })
		return err
	}
	listener, err := (&net.ListenConfig{Control: selectCUBIC}).Listen(ctx, "tcp", net.JoinHostPort(listenHost, "0"))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	byteCount := new(atomic.Int64)
	for range count {
		client, err := net.Dial("tcp", net.JoinHostPort(publicHost, port))
		if err != nil {
			return nil, err
		}
		server, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		go repeatTransfer(server.Write, new(atomic.Int64))
		go repeatTransfer(client.Read, byteCount)
	}
	return byteCount, nil
}

func repeatTransfer(transfer func([]byte) (int, error), byteCount *atomic.Int64) {
	for buffer := make([]byte, 64<<10); ; {
		count, err := transfer(buffer)
		if byteCount.Add(int64(count)); err != nil {
			return
		}
	}
}
