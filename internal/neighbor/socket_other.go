//go:build !linux

package neighbor

import (
	"errors"
	"net"
	"net/netip"
)

func openRawSocket(netip.Addr) (net.PacketConn, error) { return nil, errors.ErrUnsupported }
