//go:build linux

// Command roofline sends an edge's encrypted bytes with as little other work as possible, to bound what
// tuning an edge can gain. It has only HTTP/1.1 over TLS, and no sessions, timeouts, priorities or limits.
// Its flags select the variants of journal/design/transport/roofline.md.
package main

import (
	"crypto/tls"
	"log"
	"net/netip"
	"runtime"
	"sync"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/congestion"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

type options struct {
	Listen      netip.AddrPort `required:"" help:"IPv4 address and port."`
	Parent      string         `required:"" help:"URL of the origin."`
	Certificate string         `required:""`
	Key         string         `required:""`
	Workers     int            `default:"1"`
	Pacing      string         `default:"shaper" enum:"shaper,full,kernel" help:"The edge's bursts, bursts of 64 KiB for every line, or a full socket."`
	Congestion  string         `default:"bbr"`
	Send        string         `default:"syscall" enum:"syscall,ring,zerocopy,splice" help:"sendto, batches of io_uring, those without a copy from registered buffers, or vmsplice of reused pages."`
}

const maxUnsentBytes = 256 << 10

func main() {
	var o options
	kong.Parse(&o)
	runtime.GOMAXPROCS(o.Workers + 1) // The workers keep their processors while they wait.
	certificate, err := tls.LoadX509KeyPair(o.Certificate, o.Key)
	exitOnError(err)
	config := tlsrecord.NewConfig(&tls.Config{Certificates: []tls.Certificate{certificate}, DynamicRecordSizingDisabled: true})
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	exitOnError(err)
	exitOnError(congestion.SelectAlgorithm(listener, o.Congestion))
	exitOnError(unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	exitOnError(unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	exitOnError(unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes))
	exitOnError(unix.Bind(listener, &unix.SockaddrInet4{Addr: o.Listen.Addr().As4(), Port: int(o.Listen.Port())}))
	var ready sync.WaitGroup
	ready.Add(o.Workers)
	parent, workers := &origin{url: o.Parent}, make([]*worker, o.Workers)
	for index := range workers {
		workers[index] = newWorker(o, config, parent)
		go workers[index].run(index, &ready)
	}
	ready.Wait()
	exitOnError(unix.Listen(listener, 16384))
	for count := 0; ; count++ {
		if fd, _, err := unix.Accept4(listener, unix.SOCK_NONBLOCK); err == nil {
			w := workers[count%len(workers)]
			w.post(func() { w.addConnection(fd) })
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
