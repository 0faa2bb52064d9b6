package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/congestion"
)

// nearbyRoundTripTime separates peers on the same host or LAN, such as a load balancer, from others.
const nearbyRoundTripTime = time.Millisecond

// prepareCongestionControl sets the algorithm with which the sockets of listenerFD start, and returns
// the one for distant peers: a version of BBR. The error says why BBR cannot be selected.
//
// On a long path with loss, only BBR sustains a viewer's bitrate. On a path shorter than
// nearbyRoundTripTime, its timer for each packet nearly doubles the CPU cost. A socket that has ever
// used BBR keeps that timer, so sockets start without it (journal/design/transport/congestion-control.md).
func prepareCongestionControl(listenerFD int) (string, error) {
	if name, isBBR := congestion.FindBBR(listenerFD); isBBR {
		// If this fails, every peer keeps BBR.
		_ = congestion.SelectAlgorithm(listenerFD, "reno")
		return name, nil
	}
	probeFD, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(probeFD)
	if err := congestion.SelectAlgorithm(probeFD, "bbr"); err != nil {
		return "", err
	}
	return "bbr", nil
}

// selectForDistantPeer selects algorithm for the socket fd, unless its handshake took less than
// threshold.
func selectForDistantPeer(fd int, algorithm string, threshold time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	if err != nil || info.Rtt == 0 || time.Duration(info.Rtt)*time.Microsecond >= threshold {
		_ = congestion.SelectAlgorithm(fd, algorithm) // The initial algorithm works too.
	}
}
