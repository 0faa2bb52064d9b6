package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/peer/datagram"
)

const (
	// datagramPath asks the server to move the connection's bytes to UDP. It needs no parameter: both ends derive
	// the keys from the TLS session, and the UDP port has the number of the TCP port.
	datagramPath        = "/v1/datagrams"
	datagramSecretLabel = "EXPERIMENTAL segrelay datagrams"
)

func exportSecret(state *tls.ConnectionState) (secret datagram.Secret, err error) {
	material, err := state.ExportKeyingMaterial(datagramSecretLabel, nil, len(secret))
	copy(secret[:], material)
	return secret, err
}

// ExpectMedia moves the connection to erasure-coded UDP in the background, if its link is long.
// It stays on TCP if the node is of an earlier release, or cannot be reached by UDP.
func (c *Conn) ExpectMedia() {
	if c.socket.MeasureLink().IsLong() {
		go c.startDatagrams()
	}
}

func (c *Conn) startDatagrams() error {
	c.socket.Prepare(nil)
	response, err := c.Do(context.Background(), http.MethodPost, datagramPath, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return NewStatusError(response)
	}
	secret, err := exportSecret(response.TLS)
	if err != nil {
		return err
	}
	return c.socket.Dial(secret)
}

// acceptedConn is the socket of an accepted connection.
type acceptedConn struct {
	burstConn
	port  *datagram.Port
	order requestOrder
}

func getAcceptedConn(connection net.Conn) *acceptedConn {
	return connection.(*tls.Conn).NetConn().(*listener.Conn).Conn.(*acceptedConn)
}

// portListener is a TCP listener together with the UDP port of the same address.
type portListener struct {
	net.Listener
	port *datagram.Port
}

func (l portListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedConn{burstConn: burstConn{Conn: datagram.NewConn(socket)}, port: l.port}, nil
}

func (l portListener) Close() error {
	l.port.Close()
	return l.Listener.Close()
}

func newDatagramHandler(logger *slog.Logger) http.HandlerFunc {
	warnings := &rate.Sometimes{Interval: time.Minute}
	return func(w http.ResponseWriter, r *http.Request) {
		accepted := getAcceptedConn(listener.GetConnection(r.Context()))
		secret, err := exportSecret(r.TLS)
		if err == nil {
			err = accepted.port.Attach(accepted.Conn, secret)
		}
		if err != nil {
			warnings.Do(func() { logger.Warn("a long link stays on TCP", "client", r.RemoteAddr, "error", err) })
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}

// countLongLinks returns the number of clients that have asked for UDP, and get it or not as usesUDP says.
func (s *Server) countLongLinks(usesUDP bool) (count int) {
	for connection := range s.clients.Range {
		if isStarted, isOnUDP := getAcceptedConn(connection.(net.Conn)).GetState(); isStarted && isOnUDP == usesUDP {
			count++
		}
	}
	return count
}

func (s *Server) registerLongLinkMetrics(metrics promauto.Factory) {
	counters := s.datagramCounters
	load := func(counter *atomic.Uint64) func() float64 { return func() float64 { return float64(counter.Load()) } }
	for transport, usesUDP := range map[string]bool{"udp": true, "tcp": false} {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "segrelay_peer_long_links", Help: "Connections to this node over long links, by what carries the bytes that it sends.",
			ConstLabels: prometheus.Labels{"transport": transport},
		}, func() float64 { return float64(s.countLongLinks(usesUDP)) })
	}
	for kind, counter := range map[string]*atomic.Uint64{
		"source": &counters.SourceBytes, "repair": &counters.RepairBytes, "retransmitted": &counters.RetransmittedBytes,
	} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "segrelay_peer_udp_bytes_sent_total", Help: "Payload bytes sent from the UDP peer port.", ConstLabels: prometheus.Labels{"kind": kind},
		}, load(counter))
	}
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "segrelay_peer_udp_packets_restored_total", Help: "Packets to the UDP peer port that were lost and restored from repair packets.",
	}, load(&counters.RestoredPackets))
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "segrelay_peer_udp_fallbacks_total", Help: "Changes from UDP to TCP, because UDP was blocked or the link was saturated.",
	}, load(&counters.Fallbacks))
}
