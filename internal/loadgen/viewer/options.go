package viewer

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// Options configures a Load. Only URLs and Viewers are required.
type Options struct {
	// URLs are multivariant or media playlists, or redirects to them. URLs with
	// the same path must be the same stream, since their bytes are compared.
	URLs []string
	// Weights, one per URL, divides the viewers. The default is even.
	Weights []float64
	// Viewers is the number of concurrent viewers.
	Viewers int
	// JoinRate is the number of viewers that start per second. The default is 1,000.
	JoinRate float64
	// StartTime is the time of the first join. The default is now.
	StartTime time.Time
	// RenditionWeights divides the viewers among the renditions, lowest
	// bandwidth first. The default is 1, 2, 3, ..., as in the reference load.
	RenditionWeights []float64
	// Adaptive makes every viewer choose its rendition from its throughput and buffer, as hls.js does.
	Adaptive bool

	// LowLatencyFraction, unless zero, of the viewers join with latency=low, and the others with latency=normal.
	// Viewers play the parts that they are offered, except the polling and slow ones.
	LowLatencyFraction float64
	// PollingFraction of the viewers poll even if the server can block.
	PollingFraction float64
	// SlowFraction of the viewers read at SlowBitsPerSecond (default 500,000).
	// Their bytes are verified, but their delay and stalls break no promise.
	SlowFraction      float64
	SlowBitsPerSecond int
	// SwitchInterval is the mean time between a viewer's rendition switches.
	// Zero disables them.
	SwitchInterval time.Duration
	// SessionDuration is the mean time after which a viewer leaves and a new one
	// joins. Zero disables churn.
	SessionDuration time.Duration
	// IgnoreRetryAfter makes refused viewers retry without a pause.
	IgnoreRetryAfter bool
	// DisableFailover ignores backup variants, as native players do.
	DisableFailover bool
	// DisableDeltaUpdates always requests whole playlists.
	DisableDeltaUpdates bool
	// DisableGzip refuses compressed playlists.
	DisableGzip bool
	// DisableKeepAlive opens a connection for every request.
	DisableKeepAlive bool
	// ForgetRedirects requests a media playlist's listed URL on every reload, as hls.js and video.js do.
	// By default a viewer keeps the target of a redirect, as Shaka Player does.
	ForgetRedirects bool
	// FollowSteering moves to the pathway that content steering prefers, as hls.js, Shaka Player and video.js do.
	FollowSteering bool

	// PlaylistTimeout and SegmentTimeout are the silence after which a request fails. Both default to 10 s, as
	// in players with default settings. PlaylistTimeout should exceed the time for which the server holds a reload.
	PlaylistTimeout time.Duration
	SegmentTimeout  time.Duration
	// MaxDelay is the delivery delay above which P5 is broken. The default is
	// 6 target durations.
	MaxDelay time.Duration

	// SourceAddresses, if set, is an IPv4 range of local addresses. Viewer number N connects from its
	// address number N, modulo its size. FirstIndex is the number of the first viewer.
	SourceAddresses netip.Prefix
	FirstIndex      int
	// DialContext, if not nil, replaces TCP.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// TLS configures https URLs. Nil uses the system's root certificates.
	TLS *tls.Config
	// HTTP2 requires HTTP/2, and therefore https URLs.
	HTTP2 bool
	// ClockOffset is this machine's clock minus the encoder's.
	ClockOffset time.Duration
	// Seed determines the switches and the session durations.
	Seed uint64
	// KeepSessions retains the history of every session for Load.ListSessions.
	KeepSessions bool
	// GetLinkRate, if not nil, returns the bits per second of the link of viewer number index.
	// Its stalls on a rendition above that rate count as those of a slow viewer.
	GetLinkRate func(index int) float64
	// SeparateDisplaced moves what follows a viewer's failed request to Report.Displaced.
	SeparateDisplaced bool
	// OnIncident, if not nil, receives every stall, and every startup and delivery delay of 1 s or more. Calls may be concurrent.
	OnIncident func(report.Incident)
	// Handoff, if not nil, restricts the Load to the servers of its machine.
	Handoff *Handoff
}

// applyDefaults returns o with its defaults, or the first invalid value as an error.
func (o Options) applyDefaults() (Options, error) {
	o.JoinRate = cmp.Or(o.JoinRate, 1000)
	o.StartTime = cmp.Or(o.StartTime, time.Now())
	o.SlowBitsPerSecond = cmp.Or(o.SlowBitsPerSecond, 500_000)
	if len(o.Weights) == 0 {
		o.Weights = slices.Repeat([]float64{1}, len(o.URLs))
	}
	switch {
	case len(o.URLs) == 0:
		return o, errors.New("no URL: expected at least one playlist URL")
	case o.Viewers < 1:
		return o, fmt.Errorf("viewers %d: expected 1 or more", o.Viewers)
	case len(o.Weights) != len(o.URLs) || !areValidWeights(o.Weights):
		return o, fmt.Errorf("weights %v: expected %d numbers, none negative and not all 0", o.Weights, len(o.URLs))
	case len(o.RenditionWeights) > 0 && !areValidWeights(o.RenditionWeights):
		return o, fmt.Errorf("rendition weights %v: expected none negative and not all 0", o.RenditionWeights)
	case o.SourceAddresses.Addr().Is6():
		return o, fmt.Errorf("source addresses %v: expected an IPv4 range", o.SourceAddresses)
	case o.Adaptive && (len(o.RenditionWeights) > 0 || o.SwitchInterval > 0):
		return o, errors.New("adaptive viewers choose their renditions: expected no rendition weights and no switch interval")
	case o.Handoff != nil && (o.Adaptive || o.KeepSessions || o.ForgetRedirects || o.SwitchInterval > 0 || o.SessionDuration > 0):
		return o, errors.New("handoff: expected no adaptation, session records, forgotten redirects, switch interval or session duration")
	case !(o.JoinRate > 0):
		return o, fmt.Errorf("join rate %v: expected above 0", o.JoinRate)
	case !(o.PollingFraction >= 0 && o.PollingFraction <= 1):
		return o, fmt.Errorf("polling fraction %v: expected 0 to 1", o.PollingFraction)
	case !(o.LowLatencyFraction >= 0 && o.LowLatencyFraction <= 1):
		return o, fmt.Errorf("low-latency fraction %v: expected 0 to 1", o.LowLatencyFraction)
	case !(o.SlowFraction >= 0 && o.SlowFraction <= 1):
		return o, fmt.Errorf("slow fraction %v: expected 0 to 1", o.SlowFraction)
	case o.SlowBitsPerSecond < 0:
		return o, fmt.Errorf("slow rate %d: expected above 0 bits per second", o.SlowBitsPerSecond)
	case min(o.SwitchInterval, o.SessionDuration, o.PlaylistTimeout, o.SegmentTimeout, o.MaxDelay) < 0:
		return o, errors.New("switch interval, session duration, timeouts and maximum delay: expected 0 or more")
	}
	return o, nil
}

// getSourceAddress returns the local address of viewer number index, or nil for the system's choice.
func (o *Options) getSourceAddress(index int) net.Addr {
	if !o.SourceAddresses.IsValid() {
		return nil
	}
	first, hostMask := binary.BigEndian.Uint32(o.SourceAddresses.Masked().Addr().AsSlice()), ^uint32(0)>>o.SourceAddresses.Bits()
	return &net.TCPAddr{IP: binary.BigEndian.AppendUint32(nil, first|uint32(index)&hostMask)}
}

func areValidWeights(weights []float64) bool {
	return slices.Min(weights) >= 0 && slices.Max(weights) > 0
}

// selectIndex returns the index of weights whose share of the interval from 0
// to 1 contains fraction.
func selectIndex(weights []float64, fraction float64) int {
	var total, cumulative float64
	for _, weight := range weights {
		total += weight
	}
	for index, weight := range weights {
		if cumulative += weight; fraction*total < cumulative {
			return index
		}
	}
	return len(weights) - 1
}
