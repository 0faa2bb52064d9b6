//go:build !linux

package datagram

import (
	"net"
	"net/netip"
	"time"
)

// MeasureLink returns a link that is not long, so a client stays on TCP.
func (c *Conn) MeasureLink() Link { return Link{PacketSize: minPacketSize} }

func configureSocket(*net.UDPConn) {}

func encodeSourceAddress(netip.Addr) []byte { return nil }

func appendSegmentSize(control []byte, _ int) []byte { return control }

func parseControl([]byte, time.Time) (packetSize int, queueTime time.Duration) { return 0, 0 }

func (c *Conn) readPacingRate() float64 { return 0 }
