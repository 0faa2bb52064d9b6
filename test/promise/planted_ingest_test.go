package promise

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/test/promise/harness"
	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// TestValidatorsCatchBugsOfEachProtocol records one stream per ingest protocol on a healthy
// cluster, with a CDN for the pulled one, and plants bugs in the records.
func TestValidatorsCatchBugsOfEachProtocol(t *testing.T) {
	cluster, _ := startCluster(t, harness.Options{EdgeCount: 1, JoinLimit: 500, AdmitsByLimitOnly: true, UsesCDN: true, UsesTLS: true, PulledStream: string(workload.IngestPull)})
	bugsByIngest := map[workload.Ingest][]recordBug{
		workload.IngestPull: listCDNBugs(), workload.IngestRTMP: listFrameBugs(), workload.IngestSRT: listFrameBugs()[:1], workload.IngestFMP4: listFrameBugs()[:1],
	}
	var streams sync.WaitGroup
	for ingest, bugs := range bugsByIngest {
		options := workload.Options{
			Nodes: cluster.Nodes, Publishers: cluster.Publishers[:1], TLS: cluster.ClientTLS,
			Stream: string(ingest), Ingest: ingest, ViewerCount: 3, BitrateScale: 0.01,
		}
		if ingest == workload.IngestPull {
			options.CDN = cluster.CDN
		}
		streams.Go(func() {
			t.Run(string(ingest), func(t *testing.T) { plantRecordBugs(t, recordBroadcast(options), bugs) })
		})
	}
	streams.Wait()
}

// The track IDs in the publisher's files.
const videoTrackID, audioTrackID = 1, 2

// findPackagedTracks returns the samples of a file that a probe received as resource.
func (r mutableRecord) findPackagedTracks(resource history.Resource) map[int][]history.Sample {
	content := r.findExchange(history.RoleProbe, resource).Content
	return r.PackagedFiles[slices.IndexFunc(r.PackagedFiles, func(file history.PackagedFile) bool { return file.Content == content })].Tracks
}

// listFrameBugs returns the defects for the record of a stream that the publisher packaged.
func listFrameBugs() []recordBug {
	const segment, part = history.ResourceSegment, history.ResourcePart
	dropSample := func(resource history.Resource, trackID, index int) func(mutableRecord) {
		return func(r mutableRecord) {
			tracks := r.findPackagedTracks(resource)
			tracks[trackID] = slices.Delete(tracks[trackID], index, index+1)
		}
	}
	return []recordBug{
		{"damaged frame", "P1", "uploaded-bytes", func(r mutableRecord) { r.findPackagedTracks(segment)[videoTrackID][3].Digest++ }},
		{"damaged audio in a part", "P1", "uploaded-bytes", func(r mutableRecord) { r.findPackagedTracks(part)[audioTrackID][0].Digest++ }},
		{"parameter sets of another run", "P1", "matching-initialization", func(r mutableRecord) {
			for index := range r.Frames {
				r.Frames[index].Run++
			}
		}},
		{"audio frame lost between segments", "P3", "frame-order", dropSample(segment, audioTrackID, 0)},
		{"picture missing from a part", "P3", "frame-order", dropSample(part, videoTrackID, 2)},
		{"part's frame missing from its segment", "P3", "part-never-withdrawn", dropSample(segment, audioTrackID, 5)},
		{"frame repeated during a fault", "P3", "frame-order", func(r mutableRecord) {
			r.addFault(history.FaultEncoder, "publisher-1")
			samples := r.findPackagedTracks(segment)[audioTrackID]
			samples[4].Digest = samples[3].Digest
		}},
		{"pictures follow a lost reference", "P3", "decodable", func(r mutableRecord) {
			r.addFault(history.FaultEncoder, "publisher-1")
			dropSample(segment, videoTrackID, 2)(r)
		}},
		{"keyframe is no sync sample", "P3", "decodable", func(r mutableRecord) { r.findPackagedTracks(segment)[videoTrackID][0].IsSync = false }},
		{"audio 5 ms late", "P3", "frame-times", func(r mutableRecord) { r.findPackagedTracks(segment)[audioTrackID][0].DecodeTime += 240 }},
		{"picture dropped silently", "A", "published-or-reported", func(r mutableRecord) {
			dropSample(segment, videoTrackID, history.FramesPerSegment-1)(r)
			r.IngestEnd = r.findExchange(history.RoleProbe, segment).End + 6*history.SegmentDuration
		}},
	}
}

// listCDNBugs returns the defects for the record of a stream with a CDN and TLS.
func listCDNBugs() []recordBug {
	const cache, segment, playlist = history.RoleCache, history.ResourceSegment, history.ResourcePlaylist
	return []recordBug{
		{"damaged segment for the cache", "P1", "uploaded-bytes", func(r mutableRecord) { r.findExchange(cache, segment).Digest++ }},
		{"listed segment refused to the cache", "P4", "deliverable", func(r mutableRecord) { r.findExchange(cache, segment).Status = http.StatusNotFound }},
		{"full edge refuses the cache", "R", "cdn-served", func(r mutableRecord) { r.findExchange(cache, playlist).Status = http.StatusTooManyRequests }},
		{"private segment", "R", "cdn-cacheable", func(r mutableRecord) { r.findExchange(cache, segment).SharedLifetime = 0 }},
		{"playlist cached like a segment", "R", "cdn-cacheable", func(r mutableRecord) {
			r.findExchange(cache, playlist).SharedLifetime = r.findExchange(cache, segment).SharedLifetime
		}},
		{"join refused beside a CDN", "R", "overflows-to-cdn", func(r mutableRecord) {
			join := r.findExchange(history.RoleViewer, playlist)
			join.Resource, join.Status, join.Start = history.ResourceRedirect, http.StatusServiceUnavailable, r.IngestEnd
		}},
		{"session ticket refused", "R", "tls-resumes", func(r mutableRecord) { r.Handshakes[0].IsResumed = false }},
	}
}
