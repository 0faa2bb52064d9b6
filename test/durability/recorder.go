// Package durability checks that every segment which a publisher reported as saved stays fetchable. It
// uses only the public HTTP interfaces, so it serves both this directory's tests and, through the
// savedcheck command, runs on real machines.
package durability

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// WindowLength is the number of segments, up to the saved MSN, that must stay fetchable.
const WindowLength = 30

const requestTimeout = 5 * time.Second

// Recording holds what a publisher reported as saved, and what the origins served for it.
type Recording struct {
	Stream     string                         `json:"stream"`
	Renditions map[string]*RenditionRecording `json:"renditions"`
}

// RenditionRecording is one rendition's part of a Recording.
type RenditionRecording struct {
	// SavedMSN is the highest saved_msn that the publisher has reported, or 0.
	SavedMSN uint64                     `json:"saved_msn"`
	Segments map[uint64]RecordedSegment `json:"segments"`
}

// RecordedSegment is a segment as an origin first served it.
type RecordedSegment struct {
	FileName string `json:"file_name"`
	SHA256   string `json:"sha256"`
}

// StreamStatus is one stream in a publisher's /v1/status.
type StreamStatus struct {
	Role       string `json:"role"`
	Renditions map[string]struct {
		SealedMSN    *uint64 `json:"sealed_msn"`
		PublishedMSN *uint64 `json:"published_msn"`
		SavedMSN     *uint64 `json:"saved_msn"`
	} `json:"renditions"`
}

// Playlist is a media playlist.
type Playlist struct {
	URL *url.URL
	// FileNames holds the URI of each MSN that is not a gap.
	FileNames          map[uint64]string
	FirstMSN, NextMSN  uint64
	DiscontinuityCount int
}

// NewRecording returns an empty recording of stream.
func NewRecording(stream string) *Recording {
	return &Recording{Stream: stream, Renditions: map[string]*RenditionRecording{}}
}

// RecordStatus adds the publisher's present saved MSNs.
func (r *Recording) RecordStatus(ctx context.Context, publisherURL string) error {
	status, err := FetchStatus(ctx, publisherURL, r.Stream)
	for name, reported := range status.Renditions {
		if reported.SavedMSN != nil {
			rendition := r.ensureRendition(name)
			rendition.SavedMSN = max(rendition.SavedMSN, *reported.SavedMSN)
		}
	}
	return err
}

// RecordSegments downloads the segments that a node lists and the recording lacks.
func (r *Recording) RecordSegments(ctx context.Context, nodeURL string) error {
	playlists, err := FetchPlaylists(ctx, nodeURL, r.Stream)
	if err != nil {
		return err
	}
	for name, playlist := range playlists {
		rendition := r.ensureRendition(name)
		for msn, fileName := range playlist.FileNames {
			if _, isRecorded := rendition.Segments[msn]; !isRecorded {
				digest, err := playlist.fetchDigest(ctx, fileName)
				if err != nil {
					return err
				}
				rendition.Segments[msn] = RecordedSegment{fileName, digest}
			}
		}
	}
	return nil
}

// Verify fetches the window up to each rendition's saved MSN from one node, and returns the number of
// segments that have the recorded bytes. A saved segment that the recording missed must be listed and
// have a valid checksum. A recording without a saved segment is an error.
func (r *Recording) Verify(ctx context.Context, nodeURL string) (verifiedCount int, err error) {
	playlists, err := FetchPlaylists(ctx, nodeURL, r.Stream)
	if err != nil {
		return 0, err
	}
	var failures []error
	for name, rendition := range r.Renditions {
		playlist, isListed := playlists[name]
		switch {
		case rendition.SavedMSN == 0 || len(rendition.Segments) == 0:
			failures = append(failures, fmt.Errorf("%s: the recording has no saved segment", name))
			continue
		case !isListed || playlist.NextMSN <= rendition.SavedMSN:
			failures = append(failures, fmt.Errorf("%s: the playlist ends before saved MSN %d (next MSN %d)", name, rendition.SavedMSN, playlist.NextMSN))
			continue
		}
		recordedMSNs := slices.Sorted(maps.Keys(rendition.Segments))
		for msn := max(recordedMSNs[0], rendition.SavedMSN+1-WindowLength); msn <= rendition.SavedMSN; msn++ {
			expected, isRecorded := rendition.Segments[msn]
			if !isRecorded {
				expected.FileName = playlist.FileNames[msn]
			}
			if expected.FileName == "" && msn >= playlist.FirstMSN {
				continue // A gap has no bytes.
			}
			switch actual, err := playlist.fetchDigest(ctx, expected.FileName); {
			case err != nil:
				failures = append(failures, fmt.Errorf("%s MSN %d: %w", name, msn, err))
			case isRecorded && actual != expected.SHA256:
				failures = append(failures, fmt.Errorf("%s MSN %d: expected SHA-256 %s, got %s", name, msn, expected.SHA256, actual))
			default:
				verifiedCount++
			}
		}
	}
	if verifiedCount == 0 {
		failures = append(failures, errors.New("no segment was verified"))
	}
	return verifiedCount, errors.Join(failures...)
}

func (r *Recording) ensureRendition(name string) *RenditionRecording {
	if r.Renditions[name] == nil {
		r.Renditions[name] = &RenditionRecording{Segments: map[uint64]RecordedSegment{}}
	}
	return r.Renditions[name]
}

// FetchStatus returns a publisher's status of stream, which is the zero value if it has none.
func FetchStatus(ctx context.Context, publisherURL, stream string) (StreamStatus, error) {
	body, err := fetchBody(ctx, publisherURL+"/v1/status")
	if err != nil {
		return StreamStatus{}, err
	}
	var status struct {
		Streams map[string]StreamStatus `json:"streams"`
	}
	err = json.Unmarshal(body, &status)
	return status.Streams[stream], err
}

// FetchPlaylists joins stream on a node and returns that node's media playlists by rendition name.
func FetchPlaylists(ctx context.Context, nodeURL, stream string) (map[string]Playlist, error) {
	joinURL, err := url.Parse(nodeURL + "/live/" + stream + "/master.m3u8")
	if err != nil {
		return nil, err
	}
	multivariant, err := fetchBody(ctx, joinURL.String())
	if err != nil {
		return nil, err
	}
	playlists := map[string]Playlist{}
	for _, line := range strings.Split(string(multivariant), "\n") {
		variantURL, err := joinURL.Parse(line)
		if line == "" || line[0] == '#' || err != nil || variantURL.Host != joinURL.Host {
			continue
		}
		body, err := fetchBody(ctx, variantURL.String())
		if err != nil {
			return nil, err
		}
		elements := strings.Split(variantURL.Path, "/")
		playlists[elements[len(elements)-2]] = parsePlaylist(variantURL, string(body))
	}
	return playlists, nil
}

func parsePlaylist(playlistURL *url.URL, text string) Playlist {
	playlist, isGap := Playlist{URL: playlistURL, FileNames: map[uint64]string{}}, false
	for _, line := range strings.Split(text, "\n") {
		switch number, isSequence := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); {
		case isSequence:
			playlist.FirstMSN, _ = strconv.ParseUint(number, 10, 64)
			playlist.NextMSN = playlist.FirstMSN
		case line == "#EXT-X-GAP":
			isGap = true
		case line == "#EXT-X-DISCONTINUITY":
			playlist.DiscontinuityCount++
		case line != "" && line[0] != '#':
			if !isGap {
				playlist.FileNames[playlist.NextMSN] = line
			}
			playlist.NextMSN, isGap = playlist.NextMSN+1, false
		}
	}
	return playlist
}

// fetchDigest returns the SHA-256 of a segment of the synthetic encoder, after checking its own checksum.
func (p Playlist) fetchDigest(ctx context.Context, fileName string) (string, error) {
	segmentURL, err := p.URL.Parse(fileName)
	if err != nil {
		return "", err
	}
	body, err := fetchBody(ctx, segmentURL.String())
	if err != nil {
		return "", err
	}
	if _, err := encoder.VerifySegment(body); err != nil {
		return "", err
	}
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:]), nil
}

func fetchBody(ctx context.Context, address string) ([]byte, error) {
	return hlsclient.Client{Context: ctx, Timeout: requestTimeout}.FetchBody(address)
}
