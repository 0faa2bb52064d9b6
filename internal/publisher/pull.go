package publisher

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/hlspull"
	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// parsePulls returns the source of each pulled stream by name.
func parsePulls(options Options, cluster *config.Cluster) (map[string]*url.URL, error) {
	for _, host := range options.PullAllowedHosts {
		if err := hlspull.ValidateHost(host); err != nil {
			return nil, fmt.Errorf("--pull-allow-host: %w", err)
		}
	}
	sources := map[string]*url.URL{}
	for index, pull := range options.Pulls {
		name, text, _ := strings.Cut(pull, "=")
		source, err := hlspull.ParseSource(text)
		switch {
		case segment.ValidateName(name) != nil: // The message omits name, which may be a URL with credentials.
			return nil, fmt.Errorf("--pull number %d: expected STREAM=URL with a valid stream name", index+1)
		case err != nil:
			return nil, fmt.Errorf("--pull %s: %w", name, err)
		case sources[name] != nil:
			return nil, fmt.Errorf("--pull %s appears twice: pull a backup origin with a second publisher", name)
		case !cluster.Ingest.AllowsStream(name):
			return nil, fmt.Errorf("--pull %s: the stream is not in ingest.allowed_streams", name)
		}
		sources[name] = source
	}
	return sources, nil
}

// pullStream relays options.Source as the stream called name until the publisher closes its connections.
func (p *Publisher) pullStream(name string, options hlspull.Options) {
	input, err := p.OpenInput(name)
	if err != nil {
		p.problems.reportProblem(name, "pull: "+err.Error())
		return
	}
	defer input.Close()
	options.PublishedRecords = p.findPublishedRecords(input.stream)
	options.IsKnownStream = len(options.PublishedRecords) > 0 || p.isKnownStream(input.stream)
	hlspull.Run(p.connections, options, pullOutput{input})
}

// grantTimeout is how long a pull waits for a grant before it starts as the standby's.
const grantTimeout = 3 * time.Second

// findPublishedRecords returns hlspull.Options.PublishedRecords from the heads of a grant, which may be newer than the spool.
// It returns nil for a new stream and on the standby.
func (p *Publisher) findPublishedRecords(owner *stream) map[string]*segment.Record {
	if len(p.replicator.Status()[owner.name].Renditions) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.connections, grantTimeout)
	defer cancel()
	grant, isGranted := p.replicator.Claim(owner.name)
	for ; !isGranted && ctx.Err() == nil; grant, isGranted = p.replicator.Claim(owner.name) {
		time.Sleep(tickInterval)
	}
	owner.mu.Lock()
	defer owner.mu.Unlock()
	records := map[string]*segment.Record{}
	for path, name := range owner.uploads.TakeSnapshot().Names {
		if head := grant.Heads[name]; head.Kind != segment.KindEnd && head.Source != (segment.Source{}) && head.GetMediaEpoch().GetPublisherID() == grant.Epoch.GetPublisherID() {
			records[path] = &head
		}
	}
	return records
}

// originTimeout is how long a pull waits for an origin before it takes its stream for a new one.
const originTimeout = time.Second

// isKnownStream returns hlspull.Options.IsKnownStream from the data directory, or else from the origins.
func (p *Publisher) isKnownStream(owner *stream) bool {
	owner.mu.Lock()
	hasNames := len(owner.uploads.TakeSnapshot().Names) > 0
	owner.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.connections, originTimeout)
	defer cancel()
	return hasNames || waitUntil(ctx, func() bool { return p.replicator.WatchOrigins(owner.name).IsReachable }) && len(p.replicator.WatchOrigins(owner.name).NewestMSNs) > 0
}

// pullOutput implements hlspull.Output.
type pullOutput struct{ *Input }

func (o pullOutput) DescribeLadder(multivariant *playlist.Multivariant) error {
	described, err := hlspush.DescribeMultivariant(o.stream.name, multivariant)
	if err != nil {
		return err
	}
	return o.AppendSegments("", "", described, nil)
}

func (o pullOutput) AppendSegments(path, runID string, described hlspush.Playlist, segments []hlspush.Segment) error {
	publisher := o.stream.publisher
	input, err := publisher.OpenInput(o.stream.name) // A panic replaces o.stream.
	if err != nil {
		return err
	}
	defer input.Close()
	owner := input.stream
	if err := publisher.checkAllowed(owner.name); err != nil {
		return err
	}
	var sizeError error
	segments = slices.DeleteFunc(slices.Clone(segments), func(next hlspush.Segment) bool {
		if err := publisher.replicator.CheckSize(owner.name, int64(len(next.Body))); err != nil {
			sizeError = errors.Join(sizeError, fmt.Errorf("segment %d of %s: %w", next.Number, path, err))
			return true
		}
		if next.Body != nil {
			publisher.metrics.uploads.Inc()
			publisher.metrics.uploadedBytes.Add(float64(len(next.Body)))
		}
		return false
	})
	err = input.Update(func(_ *sequencer.Sequencer, now time.Time) error {
		owner.hasInput.Store(true)
		owner.beginUploadPresence()
		return owner.uploads.AppendSegments(path, runID, described, segments, now)
	})
	owner.requestReceipts()
	return errors.Join(sizeError, err)
}

func (o pullOutput) ReportProblem(message string) {
	o.stream.publisher.problems.reportProblem(o.stream.name, message)
}

func (o pullOutput) GetMaxFileSize() int64 { return o.stream.publisher.getSizeLimit("") }
