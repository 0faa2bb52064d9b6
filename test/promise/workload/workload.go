// Package workload plays encoders, viewers and observers against a running
// cluster through its public HTTP interface, and records what they see.
package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// Publisher is the address of one `segrelay publish` process.
type Publisher struct{ Name, URL string }

// Options configures a Workload.
type Options struct {
	Seed  uint64
	Nodes []history.Node
	// Publishers lists the primary publisher and then any standby.
	Publishers []Publisher
	// Stream names the main stream, which is sent to every publisher: four fMP4
	// variants, separate audio and subtitles.
	Stream string
	// SecondStream, unless empty, names a stream that is sent to the primary publisher
	// only: two MPEG-TS variants and separate audio, without program date-times.
	SecondStream string
	// UsesParts gives the main stream parts, and only its lowest and highest variant.
	UsesParts   bool
	ViewerCount int
	// BitrateScale multiplies the reference bitrates of 0.8, 1.6, 3 and 6 Mbps.
	BitrateScale float64
	// IngestToken, unless empty, is sent to publishers as a Bearer token.
	IngestToken string
	TLS         *tls.Config
	// GetReceivedBytes, unless nil, supplies history.NodeSample.ReceivedBytes.
	GetReceivedBytes func(node string) int64
}

// Workload is a running set of encoders, viewers, probes and monitors.
type Workload struct {
	options  Options
	recorder *history.Recorder
	streams  []stream
	edges    []history.Node
	catalog  *catalog
	encoders []*encoder

	clientCount atomic.Int64
	// Clients and encoders stop before monitors, so that the last samples are
	// taken from an idle cluster.
	clientContext             context.Context
	stopClients, stopMonitors context.CancelFunc
	clients, monitors         sync.WaitGroup
}

// Start starts the workload. The caller must call Stop.
func Start(options Options, recorder *history.Recorder) *Workload {
	w := &Workload{options: options, recorder: recorder, catalog: newCatalog(recorder)}
	w.streams = []stream{{name: options.Stream, fragmented: true, variants: videoRenditions, alternatives: []rendition{audioRendition, subtitleRendition}}}
	if options.UsesParts {
		w.streams[0].hasParts, w.streams[0].variants = true, []rendition{videoRenditions[0], videoRenditions[3]}
	}
	if options.SecondStream != "" {
		// The names equal the main stream's, so that a cache key without the stream collides.
		w.streams = append(w.streams, stream{name: options.SecondStream, variants: videoRenditions[:2], alternatives: []rendition{audioRendition}})
	}
	var monitorContext context.Context
	monitorContext, w.stopMonitors = context.WithCancel(context.Background())
	w.clientContext, w.stopClients = context.WithCancel(context.Background())
	ctx := w.clientContext

	for index, publisher := range options.Publishers {
		w.monitors.Go(func() { w.monitorPublisher(monitorContext, publisher) })
		for _, stream := range w.streams {
			if index == 0 || stream.name == options.Stream {
				encoder := newEncoder(w, publisher, stream)
				w.encoders = append(w.encoders, encoder)
				// A standby starts two ticks late, so that the primary is active first.
				w.clients.Go(func() { encoder.run(ctx, 1+2*index) })
			}
		}
	}
	for _, node := range options.Nodes {
		if node.Tier == history.TierEdge {
			w.edges = append(w.edges, node)
			w.clients.Go(func() { w.readSlowly(ctx, node, history.Track{Stream: options.Stream, Rendition: "1080p"}) })
		}
		w.monitors.Go(func() { w.monitorNode(monitorContext, node) })
		for _, track := range w.listTracks() {
			w.clients.Go(func() { w.probeTrack(ctx, node, track) })
			hasParts := options.UsesParts && track.Stream == options.Stream && track.GetKind() != history.KindSubtitles
			if hasParts && (node.Tier == history.TierOrigin || node.Name == history.ListTier(options.Nodes, node.Tier)[0]) {
				w.clients.Go(func() { w.probeParts(ctx, node, track) })
			}
		}
	}
	w.monitors.Go(func() { w.monitorScheduling(monitorContext) })
	w.clients.Go(func() { w.auditContinuously(ctx) })
	for index := range options.ViewerCount {
		random := w.newRandom(fmt.Sprint("viewer-", index))
		w.clients.Go(func() {
			sleep(ctx, 2*time.Second+drawDuration(random, 0, time.Second))
			for ctx.Err() == nil {
				w.playSession(ctx, random, w.drawViewerProfile(random))
			}
		})
	}
	return w
}

// Stop ends the workload and waits until everything is recorded.
func (w *Workload) Stop() {
	w.recorder.Update(func(h *history.History) { h.IngestEnd = w.recorder.Now() })
	w.stopClients()
	w.clients.Wait()
	time.Sleep(2 * history.SegmentDuration)
	w.stopMonitors()
	w.monitors.Wait()
}

// Overload offers the edges 1.5 times their joinLimit in further viewers of the
// lowest rendition within one second, and removes them after duration. Half of them
// ignore Retry-After.
func (w *Workload) Overload(joinLimit int, duration time.Duration) {
	viewerCount := len(w.edges) * joinLimit * 3 / 2
	start := w.recorder.Now()
	ctx, cancel := context.WithTimeout(w.clientContext, duration)
	defer cancel()
	var crowd sync.WaitGroup
	for index := range viewerCount {
		random := w.newRandom(fmt.Sprint("crowd-", index))
		crowd.Go(func() {
			sleep(ctx, drawDuration(random, 0, time.Second))
			w.playSession(ctx, random, viewerProfile{stream: w.streams[0], lifetime: duration, ignoresRetryAfter: index%2 == 0})
		})
	}
	crowd.Wait()
	w.recorder.AddFault(history.Fault{
		Interval: history.Interval{Start: start, End: w.recorder.Now()},
		Kind:     history.FaultOverload, Detail: fmt.Sprint(viewerCount, " more viewers"),
	})
}

func (w *Workload) listTracks() []history.Track {
	var tracks []history.Track
	for _, stream := range w.streams {
		for _, rendition := range stream.listRenditions() {
			tracks = append(tracks, history.Track{Stream: stream.name, Rendition: rendition.name})
		}
	}
	return tracks
}

// newRandom returns a generator that depends only on the seed and purpose.
func (w *Workload) newRandom(purpose string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return rand.New(rand.NewPCG(w.options.Seed, hash.Sum64()))
}

// sleepUntil waits until offset on the recorder's clock. See sleep.
func (w *Workload) sleepUntil(ctx context.Context, offset time.Duration) bool {
	return sleep(ctx, offset-w.recorder.Now())
}

// sleep waits for duration and reports whether ctx is still active.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
