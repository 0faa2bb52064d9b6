package publisher

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/ingest/rtmp"
	"github.com/segrelay/segrelay/internal/ingest/srt"
	"github.com/segrelay/segrelay/internal/listener"
)

// acceptRetryInterval is the delay after an error such as the limit on file descriptors.
const acceptRetryInterval = 100 * time.Millisecond

// listenerWarningInterval is the least time between two warnings about the SRT port.
const listenerWarningInterval = 10 * time.Second

// exposure holds a listener's address, which is empty if it is disabled, and what follows from it.
type exposure struct {
	address string
	// isPublic is true for any address but loopback. isProtected is true if clients need a token or a passphrase.
	isPublic, isProtected bool
}

// exposures describes the listeners of a publisher.
type exposures struct {
	http, rtmp, srt exposure
	// trustsLoopback is false with --require-token, because a loopback peer may then be a proxy for remote clients.
	trustsLoopback bool
}

// findStrictestTCP returns the listener that determines whether the publisher needs tokens and a certificate.
func (e exposures) findStrictestTCP() exposure {
	if e.rtmp.isPublic {
		return e.rtmp
	}
	return e.http
}

func resolveExposures(options Options) (resolved exposures, err error) {
	resolve := func(flag, address string) exposure {
		if address == "" && flag != "listen" {
			return exposure{}
		}
		parsed, resolveError := net.ResolveTCPAddr("tcp", address)
		if resolveError != nil {
			err = fmt.Errorf("%s address: %w", flag, resolveError)
			return exposure{}
		}
		return exposure{parsed.String(), !parsed.IP.IsLoopback(), options.RequireToken || !parsed.IP.IsLoopback()}
	}
	resolved = exposures{resolve("listen", options.ListenAddress), resolve("rtmp-listen", options.RTMPAddress), resolve("srt-listen", options.SRTAddress), !options.RequireToken}
	return resolved, err
}

// encoderListeners holds the RTMP and SRT listeners, each of which may be nil.
type encoderListeners struct {
	rtmp    net.Listener
	srt     *srt.ReopeningListener
	workers sync.WaitGroup
}

// listen binds the enabled listeners. The caller calls close, also after an error.
func (l *encoderListeners) listen(addresses exposures) (err error) {
	if addresses.rtmp.address != "" {
		l.rtmp, err = net.Listen("tcp", addresses.rtmp.address)
	}
	if addresses.srt.address != "" && err == nil {
		l.srt, err = srt.NewReopeningListener(addresses.srt.address)
	}
	return err
}

// close waits for the connections, which end with Publisher.connections.
func (l *encoderListeners) close() {
	if l.rtmp != nil {
		l.rtmp.Close()
	}
	if l.srt != nil {
		l.srt.Close()
	}
	l.workers.Wait()
}

// serve accepts connections in the background. rtmpTLS is nil for plain RTMP.
func (l *encoderListeners) serve(p *Publisher, rtmpTLS *tls.Config) {
	if l.rtmp != nil {
		scheme := "rtmp"
		if l.rtmp = listener.New(l.rtmp, p.logger); rtmpTLS != nil {
			l.rtmp, scheme = tls.NewListener(l.rtmp, rtmpTLS), "rtmps"
		}
		p.logger.Info("listening for RTMP", "url", fmt.Sprintf("%s://%s/%s/{stream}", scheme, l.rtmp.Addr(), rtmp.Application))
		l.startAccepting(p.connections, func() error {
			transport, err := l.rtmp.Accept()
			if err == nil {
				accepted := p.newConnection("RTMP", transport.RemoteAddr().String())
				l.startConnection(accepted, func() error { return p.serveRTMP(accepted, transport) })
			}
			return err
		})
	}
	if l.srt != nil {
		p.logger.Info("listening for SRT", "url", fmt.Sprintf("srt://%s?streamid={stream}", l.srt.Addr()))
		l.srt.OnRejection = p.newConnection("SRT", "a caller").reportFailure
		warnings := rate.Sometimes{Interval: listenerWarningInterval}
		l.startAccepting(p.connections, func() error {
			request, err := l.srt.Accept()
			if err == nil {
				accepted := p.newConnection("SRT", request.RemoteAddr().String())
				l.startConnection(accepted, func() error { return p.serveSRT(accepted, request) })
			} else if p.connections.Err() == nil {
				warnings.Do(func() { p.logger.Warn("the SRT port failed", "error", err, "retry_in", acceptRetryInterval) })
			}
			return err
		})
	}
}

func (l *encoderListeners) startAccepting(ctx context.Context, acceptConnection func() error) {
	l.workers.Go(func() {
		for ctx.Err() == nil {
			if acceptConnection() != nil && ctx.Err() == nil {
				time.Sleep(acceptRetryInterval)
			}
		}
	})
}

// startConnection runs serve. As in net/http, a panic ends only its connection.
func (l *encoderListeners) startConnection(accepted *connection, serve func() error) {
	l.workers.Go(func() {
		defer func() {
			if value := recover(); value != nil {
				accepted.reportFailure(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
			}
		}()
		accepted.reportFailure(serve())
	})
}
