//go:build !linux

package longlink

import (
	"errors"
	"time"
)

type tunnel struct{}

func openTunnel(string) (tunnel, error) { return tunnel{}, errors.ErrUnsupported }

func (tunnel) readPacket([]byte) int { return -1 }

func (tunnel) writePacket([]byte) {}

func sleepThread(duration time.Duration) { time.Sleep(duration) }
