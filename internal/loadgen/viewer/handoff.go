package viewer

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
)

var errRemoteServer = errors.New("another load generator plays this server")

// Handoff joins several Loads, each of which plays only the servers on its own machine. A viewer whose
// next request is for another server continues in that server's Load, with its buffer and its clock.
type Handoff struct {
	// IsLocal reports whether this Load may connect to host, the authority of a URL.
	IsLocal func(host string) bool
	// Send delivers a viewer's state to the Arrivals of the Load that plays host.
	Send func(host string, state []byte)
	// Arrivals must be closed before Load.Stop can return.
	Arrivals <-chan []byte
}

// pendingRequest is the request that a viewer continues after a handoff.
type pendingRequest struct {
	url           location
	redirectCount int
	sendTime      time.Time
}

// listState returns pointers to everything that a handoff preserves, in a fixed order. Playlists and
// connections stay behind, as they do when a player changes servers.
func (v *viewer) listState(levels *[]levelState) []any {
	h := &v.history
	fields := []any{
		levels, &v.pending.url, &v.pending.redirectCount, &v.pending.sendTime,
		&v.profile.index, &v.profile.joinURL, &v.profile.renditionFraction, &v.profile.polling, &v.profile.slow, &v.profile.probesWindow,
		&v.edge, &v.levelIndex, &v.sourceIndex, &v.targetDuration, &v.failureCount, &v.recentRequests,
		&h.joinTime, &h.segmentCount, &h.lastArrival, &h.hasStalled, &h.stallTime, &h.failureTime, &h.failoverTime,
		&h.playableDuration, &h.bufferEnd, &h.lastUpload, &h.outage.Start, &h.outage.End, &h.resumeTime,
	}
	for _, t := range []*track{&v.video, &v.audio} {
		fields = append(fields, &t.canBlock, &t.positioned, &t.nextMSN, &t.usesParts, &t.nextPart, &t.partOffset, &t.livePart, &t.liveMSN,
			&t.mediaTime, &t.needsAlignment, &t.bufferedDuration, &t.mapURI, &t.keyURI, &t.previous, &t.previousMSN, &t.continuous)
	}
	return fields
}

// shiftClock adds offset to each of fields that is a reading of this machine's clock.
func (v *viewer) shiftClock(fields []any, offset time.Duration) {
	for _, field := range fields {
		reading, isTime := field.(*time.Time)
		if isTime && !reading.IsZero() && reading != &v.video.mediaTime && reading != &v.audio.mediaTime {
			*reading = reading.Add(offset)
		}
	}
}

// levelState is the encoded form of a level. Each of Sources is a video and an audio track.
type levelState struct {
	Bandwidth int
	Sources   [][2]sourceState
}

type sourceState struct {
	URL         location `json:",omitzero"`
	Path, Label string   `json:",omitzero"`
	Bandwidth   int      `json:",omitzero"`
}

type locationState struct {
	httpclient.Server
	Target string
}

// MarshalJSON implements json.Marshaler.
func (l location) MarshalJSON() ([]byte, error) {
	return json.Marshal(locationState{l.server, l.target})
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *location) UnmarshalJSON(data []byte) error {
	var state locationState
	err := json.Unmarshal(data, &state)
	*l = location{state.Server, state.Target}
	return err
}

func encodeSource(source trackSource) sourceState {
	if source.rendition == nil {
		return sourceState{}
	}
	path, label, _ := strings.Cut(source.rendition.name, "#")
	return sourceState{source.url, path, label, source.rendition.bandwidth}
}

func (l *Load) decodeSource(state sourceState) trackSource {
	if state.Label == "" {
		return trackSource{}
	}
	return trackSource{state.URL, l.getRendition(state.Path, state.Label, state.Bandwidth)}
}

// sendHandoff passes v to the Load of v.pending, with its times on the encoder's clock. v must not be used afterwards.
func (v *viewer) sendHandoff() {
	v.history.resolveDeferredSegment(nil, 0)
	var levels []levelState
	for _, current := range v.levels {
		encoded := levelState{Bandwidth: current.bandwidth}
		for _, source := range current.sources {
			encoded.Sources = append(encoded.Sources, [2]sourceState{encodeSource(source.video), encodeSource(source.audio)})
		}
		levels = append(levels, encoded)
	}
	fields := v.listState(&levels)
	v.shiftClock(fields, -v.options.ClockOffset)
	state, err := json.Marshal(fields)
	if err != nil {
		v.recorder.AddError(v.edge, fmt.Errorf("encode a viewer's state: %w", err))
		return
	}
	v.options.Handoff.Send(v.pending.url.server.Host, state)
}

// receiveHandoff returns the viewer that sendHandoff has encoded in state.
func (l *Load) receiveHandoff(state []byte) (*viewer, error) {
	v := newViewer(l, viewerProfile{}, rand.New(rand.NewPCG(l.options.Seed, 0)))
	v.pending = &pendingRequest{}
	var levels []levelState
	fields := v.listState(&levels)
	if err := json.Unmarshal(state, &fields); err != nil {
		return nil, fmt.Errorf("decode a viewer's state: %w", err)
	}
	v.shiftClock(fields, l.options.ClockOffset)
	for _, encoded := range levels {
		decoded := level{bandwidth: encoded.Bandwidth}
		for _, tracks := range encoded.Sources {
			decoded.sources = append(decoded.sources, source{l.decodeSource(tracks[0]), l.decodeSource(tracks[1])})
		}
		v.levels = append(v.levels, decoded)
	}
	if v.levels != nil {
		v.selectSource(v.sourceIndex)
	}
	v.selectRecorder()
	l.recorder.AddHandoff(v.pending.url.server.Host, time.Since(v.pending.sendTime))
	return v, nil
}

// playArrivals continues the sessions that other Loads send.
func (l *Load) playArrivals() {
	for state := range l.options.Handoff.Arrivals {
		l.viewers.Go(func() {
			if v, err := l.receiveHandoff(state); err != nil {
				l.recorder.AddError("", err)
			} else {
				v.runSession()
			}
		})
	}
}
