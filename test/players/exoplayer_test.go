package players

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// ExoPlayer needs Android, so the tests run a model of the rules under which media3 1.8 to 1.11 ends
// playback with default settings. The model decodes nothing and ignores content steering, as versions
// before 1.11 do. See journal/design/players/exoplayer.md.
const (
	// exoStuckTargetDurations is the age at which a reload that is not newer ends playback.
	exoStuckTargetDurations = 3.5
	// exoRetryCount retries of one URL follow an error, after 0, 1 and 2 s.
	exoRetryCount        = 3
	exoReadTimeout       = 8 * time.Second
	exoExclusionDuration = time.Minute
	exoUserAgent         = "Dalvik/2.1.0 (Linux; U; Android 14)"
)

// exoFallbackStatuses are the only errors after which ExoPlayer uses another variant.
var exoFallbackStatuses = []statusError{403, 404, 410, 416, 500, 503}

var (
	errPlaylistStuck    = errors.New("the playlist is not newer after 3.5 target durations")
	errBehindLiveWindow = errors.New("the next segment has left the playlist")
)

// statusError is an HTTP error status.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("status %d", int(e)) }

// exoPlayerModel plays the variant with the highest BANDWIDTH that it has not excluded.
type exoPlayerModel struct {
	client   *http.Client
	observed *recording
	// nextMSN is 0 before the first segment.
	nextMSN       uint64
	loadedSeconds float64
}

func startExoPlayerModel(t *testing.T, joinURL string, observed *recording) {
	model := &exoPlayerModel{client: &http.Client{Timeout: exoReadTimeout, Transport: &http.Transport{DialContext: dialEachAddress}}, observed: observed}
	go func() { observed.logf("playback ended: %v", model.play(t.Context(), joinURL)) }()
}

// dialEachAddress tries both addresses of sharedHostName in turn, as Android's HTTP client does for any name.
func dialEachAddress(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if port, isShared := strings.CutPrefix(address, sharedHostName+":"); isShared {
		if connection, err := dialer.DialContext(ctx, network, "[::1]:"+port); err == nil {
			return connection, nil
		}
	}
	return dialer.DialContext(ctx, network, address)
}

// play returns the error that ends playback.
func (m *exoPlayerModel) play(ctx context.Context, joinURL string) error {
	defer m.client.CloseIdleConnections()
	text, baseURL, err := m.load(ctx, joinURL, nil)
	if err != nil {
		return err
	}
	variants, renditions := parseMultivariant(text, baseURL)
	if strings.Contains(text, "#EXT-X-CONTENT-STEERING:") {
		if err := checkPathways(variants, renditions); err != nil {
			return err
		}
	}
	slices.SortStableFunc(variants, func(a, b playlistTag) int { return cmp.Compare(b.getBandwidth(), a.getBandwidth()) })
	excludedAt := map[string]time.Time{}
	for {
		candidates := slices.DeleteFunc(slices.Clone(variants), func(variant playlistTag) bool {
			return time.Since(excludedAt[variant["URI"]]) < exoExclusionDuration
		})
		var fallbackStatuses []statusError
		if len(candidates) > 1 {
			fallbackStatuses = exoFallbackStatuses
		}
		if err := m.playVariant(ctx, candidates[0]["URI"], fallbackStatuses); !hasStatus(err, fallbackStatuses) {
			return err
		}
		excludedAt[candidates[0]["URI"]] = time.Now()
	}
}

// playVariant follows one media playlist until an error is fatal or has one of fallbackStatuses.
func (m *exoPlayerModel) playVariant(ctx context.Context, playlistURL string, fallbackStatuses []statusError) error {
	var held *mediaListing
	var changedAt time.Time
	for {
		requestedAt := time.Now()
		loaded, err := m.reload(ctx, playlistURL, held, fallbackStatuses)
		switch {
		case err != nil:
			return err
		case held == nil || cmp.Or(cmp.Compare(loaded.firstMSN, held.firstMSN), cmp.Compare(loaded.nextMSN, held.nextMSN)) > 0:
			held, changedAt = loaded, time.Now()
		case time.Since(changedAt).Seconds() > exoStuckTargetDurations*held.targetDuration.Seconds():
			return errPlaylistStuck
		default:
			time.Sleep(held.targetDuration/2 - time.Since(requestedAt))
		}
		m.nextMSN = cmp.Or(m.nextMSN, max(held.firstMSN+3, held.nextMSN)-3)
		for ; m.nextMSN < held.nextMSN; m.nextMSN++ {
			if m.nextMSN < held.firstMSN {
				return errBehindLiveWindow
			}
			entry := held.entries[m.nextMSN-held.firstMSN]
			if _, _, err := m.load(ctx, entry.url, fallbackStatuses); err != nil {
				return err
			}
			m.loadedSeconds += entry.seconds
			m.observed.addResponse(entry.url, "http/1.1")
			m.observed.addFrame(m.loadedSeconds)
		}
	}
}

// reload sends a blocking reload if a playlist is held, and a plain one if that gets 400 or 503.
func (m *exoPlayerModel) reload(ctx context.Context, playlistURL string, held *mediaListing, fallbackStatuses []statusError) (*mediaListing, error) {
	var query string
	var unblockStatuses []statusError
	if held != nil && held.canBlockReload {
		query, unblockStatuses = "?_HLS_msn="+strconv.FormatUint(held.nextMSN, 10), []statusError{400, 503}
	}
	text, baseURL, err := m.load(ctx, playlistURL+query, slices.Concat(fallbackStatuses, unblockStatuses))
	if hasStatus(err, unblockStatuses) {
		return m.reload(ctx, playlistURL, nil, fallbackStatuses)
	} else if err != nil {
		return nil, err
	}
	return parseMediaListing(text, baseURL), nil
}

// load returns a body and its URL after redirects. It retries every error but finalStatuses.
func (m *exoPlayerModel) load(ctx context.Context, target string, finalStatuses []statusError) (string, *url.URL, error) {
	for retryCount := 0; ; retryCount++ {
		m.observed.logf("GET %s", target)
		body, finalURL, err := m.fetchText(ctx, target)
		if err != nil {
			m.observed.logf("%v %s", err, target)
		}
		if err == nil || retryCount == exoRetryCount || hasStatus(err, finalStatuses) || ctx.Err() != nil {
			return body, finalURL, err
		}
		time.Sleep(time.Duration(retryCount) * time.Second)
	}
}

func hasStatus(err error, statuses []statusError) bool {
	var status statusError
	return errors.As(err, &status) && slices.Contains(statuses, status)
}

// fetchText returns the body of a response with status 200, and its URL after redirects.
func (m *exoPlayerModel) fetchText(ctx context.Context, target string) (string, *url.URL, error) {
	client := hlsclient.Client{Context: ctx, Timeout: m.client.Timeout, Transport: m.client.Transport, Header: http.Header{"User-Agent": {exoUserAgent}}}
	response, err := client.SendRequest(http.MethodGet, target, nil)
	if err != nil {
		return "", nil, err
	}
	if response.StatusCode != http.StatusOK {
		err = statusError(response.StatusCode)
	}
	return string(response.Body), response.URL, err
}
