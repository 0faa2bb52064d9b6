// Package workload plays encoders, viewers and observers against a running
// cluster through its public HTTP interface, and records what they see.
package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// Publisher is the address of one `segrelay publish` process.
type Publisher struct {
	Name, URL string
	// RTMPAddress and SRTAddress are its listeners, and PullAddress is where the workload
	// serves the stream that it pulls. Each is needed only for its Ingest.
	RTMPAddress, SRTAddress, PullAddress string
}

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
	UsesParts bool
	// Ingest is the main stream's protocol. RTMP, SRT and fMP4 imply UsesParts, and carry the audio within each variant.
	Ingest Ingest
	// CDN, unless nil, is the cache that the workload runs.
	CDN *CDN
	// HasOneRendition reduces the main stream to its highest variant.
	HasOneRendition bool
	ViewerCount     int
	// UsesDefaultTimeouts makes the viewers wait 10 s for a silent edge, as players with default settings do.
	UsesDefaultTimeouts bool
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

	clientCount       atomic.Int64
	isBudgetExhausted atomic.Bool
	// Clients and encoders stop before monitors, so that the last samples are
	// taken from an idle cluster.
	clientContext             context.Context
	stopClients, stopMonitors context.CancelFunc
	clients, monitors         sync.WaitGroup
}

// Start starts the workload. The caller must call Stop.
func Start(options Options, recorder *history.Recorder) *Workload {
	w := &Workload{options: options, recorder: recorder, catalog: newCatalog(recorder)}
	w.streams = []stream{{name: options.Stream, ingest: options.Ingest, fragmented: true, variants: videoRenditions, alternatives: []rendition{audioRendition, subtitleRendition}}}
	if options.Ingest.sendsFrames() {
		w.streams[0].alternatives = nil
	}
	if options.UsesParts || options.Ingest.sendsFrames() {
		w.streams[0].hasParts, w.streams[0].variants = true, []rendition{videoRenditions[0], videoRenditions[3]}
	}
	if options.HasOneRendition {
		w.streams[0].variants, w.streams[0].alternatives = videoRenditions[3:], nil
	}
	if options.SecondStream != "" {
		// The names equal the main stream's, so that a cache key without the stream collides.
		w.streams = append(w.streams, stream{name: options.SecondStream, variants: videoRenditions[:2], alternatives: []rendition{audioRendition}})
	}
	var monitorContext context.Context
	monitorContext, w.stopMonitors = context.WithCancel(context.Background())
	w.clientContext, w.stopClients = context.WithCancel(context.Background())
	ctx := w.clientContext

	w.edges = slices.DeleteFunc(slices.Clone(options.Nodes), func(node history.Node) bool { return node.Tier != history.TierEdge })
	for index, publisher := range options.Publishers {
		w.monitors.Go(func() { w.monitorPublisher(monitorContext, publisher) })
		w.startEncoders(publisher, index)
	}
	for _, node := range options.Nodes {
		w.monitors.Go(func() { w.monitorNode(monitorContext, node) })
		w.startProbes(node)
	}
	if options.TLS != nil {
		w.clients.Go(func() { w.probeResumption(ctx) })
	}
	if options.CDN != nil {
		recorder.Update(func(h *history.History) { h.HasCDN = true })
		cache := &cdnCache{workload: w, transport: w.newTransport()}
		cache.transport.MaxIdleConnsPerHost = 32
		w.clients.Go(func() { cache.checkHealth(ctx) })
		w.startServer(options.CDN.Address, cache)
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

// startEncoders starts the encoders of publisher, which has publisherIndex in Options.Publishers.
func (w *Workload) startEncoders(publisher Publisher, publisherIndex int) {
	if w.options.Ingest == IngestPull {
		w.startServer(publisher.PullAddress, &pullOrigin{recorder: w.recorder})
	}
	for _, stream := range w.streams {
		if publisherIndex > 0 && stream.name != w.options.Stream {
			continue
		}
		encoder := newEncoder(w, publisher, stream)
		w.encoders = append(w.encoders, encoder)
		send := encoder.sendFiles
		if stream.ingest.sendsFrames() {
			send = encoder.sendFrames
		}
		// A standby starts two ticks late, so that the primary is active first.
		w.clients.Go(func() { send(w.clientContext, 1+2*publisherIndex) })
	}
}

func (w *Workload) startProbes(node history.Node) {
	ctx := w.clientContext
	w.clients.Go(func() { w.readLate(ctx, node, history.Track{Stream: w.options.Stream, Rendition: "1080p"}) })
	if node.Tier == history.TierEdge {
		w.clients.Go(func() { w.readSlowly(ctx, node, history.Track{Stream: w.options.Stream, Rendition: "1080p"}) })
		if w.options.CDN != nil {
			w.clients.Go(func() {
				w.probeTrack(ctx, history.RoleCache, node, history.Track{Stream: w.options.Stream, Rendition: "360p"})
			})
		}
	}
	for _, track := range w.listTracks() {
		w.clients.Go(func() { w.probeTrack(ctx, history.RoleProbe, node, track) })
		hasParts := w.streams[0].hasParts && track.Stream == w.options.Stream && track.GetKind() != history.KindSubtitles
		if hasParts && (node.Tier == history.TierOrigin || node.Name == history.ListTier(w.options.Nodes, node.Tier)[0]) {
			w.clients.Go(func() { w.probeParts(ctx, node, track) })
		}
	}
}

// startServer serves handler at address until the clients stop. A failure to listen is an incident.
func (w *Workload) startServer(address string, handler http.Handler) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		w.recorder.AddIncident("workload", err.Error())
		return
	}
	server := &http.Server{Handler: handler}
	context.AfterFunc(w.clientContext, func() { server.Close() })
	w.clients.Go(func() { server.Serve(listener) })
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

// ComputeBytesPerSecond returns the average rate of all renditions of all streams.
func (w *Workload) ComputeBytesPerSecond() int {
	bitsPerSecond := 0
	for _, stream := range w.streams {
		for _, rendition := range stream.listRenditions() {
			bitsPerSecond += rendition.bitsPerSecond
		}
	}
	return int(float64(bitsPerSecond) / 8 * w.options.BitrateScale)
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
