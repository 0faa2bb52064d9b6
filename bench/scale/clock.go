package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

const (
	clockProbeCount   = 40
	clockProbeTimeout = 200 * time.Millisecond
	// A request is a probe number and padding. The reply, of the same size,
	// replaces the padding with the server's Unix time in nanoseconds.
	clockPacketSize = 16
)

// clockOffset is a host's clock minus the reference clock.
type clockOffset struct {
	Offset time.Duration `json:"offset_ns"`
	// Uncertainty is half of the round trip of the probe that gave Offset.
	Uncertainty time.Duration `json:"uncertainty_ns"`
}

// serveClock answers probes until socket is closed.
func serveClock(socket net.PacketConn, readClock func() time.Time) {
	packet := make([]byte, clockPacketSize)
	for {
		size, sender, err := socket.ReadFrom(packet)
		if err != nil {
			return
		}
		if size == clockPacketSize {
			binary.BigEndian.PutUint64(packet[8:], uint64(readClock().UnixNano()))
			socket.WriteTo(packet, sender)
		}
	}
}

// measureClockOffset probes the clock at address and uses the fastest reply. It
// retries until deadline, since the reference host may start later.
func measureClockOffset(ctx context.Context, address string, deadline time.Time) (clockOffset, error) {
	socket, err := net.Dial("udp", address)
	if err != nil {
		return clockOffset{}, err
	}
	defer socket.Close()
	var best clockOffset
	packet, replyCount := make([]byte, clockPacketSize), 0
	for number := uint64(0); replyCount < clockProbeCount && time.Now().Before(deadline) && ctx.Err() == nil; number++ {
		binary.BigEndian.PutUint64(packet, number)
		sent := time.Now()
		socket.SetDeadline(sent.Add(clockProbeTimeout))
		if _, err = socket.Write(packet); err == nil {
			_, err = socket.Read(packet)
		}
		for err == nil && binary.BigEndian.Uint64(packet) != number {
			_, err = socket.Read(packet) // The reply to an earlier probe came late.
		}
		if halfTrip := time.Since(sent) / 2; err == nil {
			if replyCount++; replyCount == 1 || halfTrip < best.Uncertainty {
				reference := time.Unix(0, int64(binary.BigEndian.Uint64(packet[8:])))
				best = clockOffset{Offset: sent.Add(halfTrip).Sub(reference), Uncertainty: halfTrip}
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	if replyCount == 0 {
		return best, fmt.Errorf("measure the clock offset: no reply from %s: %v", address, err)
	}
	return best, nil
}
