package workload

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"

	"github.com/segrelay/segrelay/test/promise/history"
)

// lastSessionCache offers the newest TLS session to every server, as for edges that share a host name.
type lastSessionCache struct{ tls.ClientSessionCache }

func (c lastSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.ClientSessionCache.Get("")
}

func (c lastSessionCache) Put(_ string, state *tls.ClientSessionState) {
	c.ClientSessionCache.Put("", state)
}

// probeResumption connects to a random edge once a second, with the session ticket of the previous edge.
func (w *Workload) probeResumption(ctx context.Context) {
	random, transport := w.newRandom("resumption"), w.newTransport()
	sessions := lastSessionCache{tls.NewLRUClientSessionCache(1)}
	transport.DisableKeepAlives, transport.TLSClientConfig.ClientSessionCache = true, sessions
	// A handshake that outlives its request could discard the ticket of a later one.
	transport.TLSHandshakeTimeout = monitorTimeout
	client := &http.Client{Transport: transport, Timeout: monitorTimeout}
	for sleep(ctx, history.SegmentDuration) {
		edge := w.edges[random.IntN(len(w.edges))]
		ticket, _ := sessions.Get("")
		reply, err := client.Get(edge.URL + "/livez")
		if err != nil {
			continue
		}
		io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
		if ticket != nil && reply.TLS != nil {
			handshake := history.Handshake{At: w.recorder.Now(), Node: edge.Name, IsResumed: reply.TLS.DidResume}
			w.recorder.Update(func(h *history.History) { h.Handshakes = append(h.Handshakes, handshake) })
		}
	}
}
