package server

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/prefetch"
)

func TestOverdueHandshakesAreClosedUnlessViewersAreArriving(t *testing.T) {
	const queuedCount, maxDelay = 40, 500 * time.Millisecond
	for _, areWatching := range []bool{false, true} {
		var isSlow atomic.Bool
		var handshakeCount atomic.Int64
		certificate := createCertificate(t, 1)
		f := variant{transport.EngineEpoll, tlsHTTP1}.start(t, transport.Options{
			Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
				result := serveBody(nil)(request, now)
				result.HasSession = areWatching
				return result
			}),
			HeaderTimeout: time.Hour, MaxHandshakeDelay: maxDelay,
			TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				if isSlow.Load() {
					time.Sleep(2 * maxDelay / queuedCount)
					handshakeCount.Add(1)
				}
				return certificate, nil
			}},
		})
		// All are open before the first has a session, so that none is recognized by its address.
		var earlier []net.Conn
		for range arrivalCountForAllViewers {
			earlier = append(earlier, f.dialTCP())
		}
		f.waitForStats("the earlier connections", func(s transport.Stats) bool { return s.Connections == arrivalCountForAllViewers })
		time.Sleep(10 * time.Millisecond)
		for _, connection := range earlier {
			client := tls.Client(connection, &tls.Config{InsecureSkipVerify: true})
			sendText(t, client, minimalRequest)
			readResponse(t, bufio.NewReader(client))
		}
		isSlow.Store(true)
		for range queuedCount {
			f.sendClientHello()
		}
		f.waitForStats("an empty queue", func(s transport.Stats) bool { return s.ClosedHandshakes+handshakeCount.Load() == queuedCount })
		if stats := f.Stats(); (stats.ClosedHandshakes == 0) != areWatching || stats.NewConnectionTime == 0 {
			t.Errorf("areWatching %t: expected closed handshakes only among joins, and their time, got %+v", areWatching, stats)
		}
	}
}

// arrivalCountForAllViewers new connections with a session make a loop expect more of them.
const arrivalCountForAllViewers = 16

type disconnectionCounter struct{ atomic.Int64 }

func (*disconnectionCounter) ListState(*prefetch.List) {}
func (c *disconnectionCounter) ObserveDisconnection()  { c.Add(1) }

func TestOnlyThePeersCloseIsADisconnection(t *testing.T) {
	for request, expected := range map[string]bool{minimalRequest: true, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n": false} {
		var counter disconnectionCounter
		f := variant{transport.EngineEpoll, tlsHTTP1}.start(t, transport.Options{
			Handler: transport.HandlerFunc(func(request *transport.Request, now time.Time) transport.Result {
				result := serveBody(nil)(request, now)
				result.HasSession, result.SessionState = true, &counter
				return result
			}),
		})
		client := tls.Client(f.dialTCP(), &tls.Config{InsecureSkipVerify: true})
		sendText(t, client, request)
		readResponse(t, bufio.NewReader(client))
		client.Close()
		f.waitForStats("no connection", func(s transport.Stats) bool { return s.Connections == 0 })
		if actual := counter.Load() > 0; actual != expected {
			t.Errorf("%q: expected a disconnection to be %t, got %t", request, expected, actual)
		}
	}
}
