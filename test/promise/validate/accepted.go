package validate

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// spoolTimeout is how long an accepted upload may stay outside the spool, where a crash loses it.
	spoolTimeout = time.Second
	// reportTimeout is the longest fault of a publisher's link, plus recoveryAllowance.
	// A writer learns that its segments are lost only when the link returns.
	reportTimeout = 10*time.Second + recoveryAllowance
)

// lossReport accounts for at most one upload.
type lossReport struct {
	history.Problem
	// msn is the lost MSN, or -1 if Message may name a file instead.
	msn int64
}

// validateAcceptedUploads checks that each segment that the active publisher accepted
// is published or reported as lost. The rule content-order adds "once and in order".
func validateAcceptedUploads(x *index, result *Result) {
	uploadsByTrack := map[history.Track][]*history.Upload{}
	for i, upload := range x.Uploads {
		if upload.Accepted && !upload.Initialization && upload.End < x.IngestEnd-maximumDelay {
			uploadsByTrack[upload.Track] = append(uploadsByTrack[upload.Track], &x.Uploads[i])
		}
	}
	pulledAt := map[history.Content]time.Duration{}
	for _, pull := range slices.Backward(x.Pulls) {
		pulledAt[pull.Content] = pull.End
	}
	for track, uploads := range uploadsByTrack {
		slices.SortFunc(uploads, func(a, b *history.Upload) int { return cmp.Compare(a.Start, b.Start) })
		reports, unfetched := x.listLossReports(track), x.listUnfetchedListings(track)
		samples := slices.DeleteFunc(slices.Clone(x.PublisherSamples), func(sample history.PublisherSample) bool { return sample.Track != track })
		for _, upload := range uploads {
			before, after := findEnclosingSamples(samples, upload, min(max(upload.End, pulledAt[upload.Content]), upload.End+2*history.SegmentDuration))
			if x.hasStandby(track.Stream) && (before.Role != "active" || after.Role != "active") {
				continue
			}
			isAccounted := x.isReceived[upload] ||
				removeFirst(&reports, func(report lossReport) bool { return report.matchesUpload(upload, getRank(before.Sealed)) }) ||
				removeFirst(&unfetched, func(listedAt time.Duration) bool { return followsUpload(listedAt, upload) })
			switch {
			case !isAccounted && x.mayBeLostInCrash(upload):
				result.CheckCounts["(exempt: crash)"]++
			case !isAccounted && upload.IsUnacknowledged && x.mayBeStopped(upload.Publisher, upload.Start-recoveryAllowance, upload.End+spoolTimeout):
				result.CheckCounts["(exempt: not received)"]++
			case !isAccounted && x.mayHaveMissedReport(upload):
				result.CheckCounts["(exempt: list overflow)"]++
			default:
				result.require("published-or-reported", isAccounted, upload.Start,
					"%v was accepted as %s at %.3fs, but no node listed it and no problem names it", uploadName{upload}, upload.Path, upload.End.Seconds())
			}
		}
	}
}

// findEnclosingSamples returns the last sample of upload's publisher before upload and the first after receivedAt.
// A publisher receives a pulled segment only with its first request for it, which may follow its demotion by up to two segments.
func findEnclosingSamples(samples []history.PublisherSample, upload *history.Upload, receivedAt time.Duration) (before, after history.PublisherSample) {
	for _, sample := range samples {
		switch {
		case sample.Publisher != upload.Publisher:
		case sample.End <= upload.Start:
			before = sample
		case sample.Start >= receivedAt:
			return before, sample
		}
	}
	return before, after
}

// listLossReports returns the problems of track's stream, with one element for each MSN of a lost range.
// They are sorted by MSN, so that an upload does not take the report of a later one.
func (x *index) listLossReports(track history.Track) []lossReport {
	var reports []lossReport
	for _, problem := range x.Problems {
		if problem.Stream != track.Stream {
			continue
		}
		var firstMSN, lastMSN int64
		var rendition, trackName string
		if _, err := fmt.Sscanf(problem.Message, "a segment of rendition %s was not published: publish %s MSN %d", &rendition, &trackName, &firstMSN); err == nil {
			lastMSN = firstMSN
		} else if _, err := fmt.Sscanf(problem.Message, "MSNs %d to %d of rendition %s are lost", &firstMSN, &lastMSN, &rendition); err != nil {
			reports = append(reports, slices.Repeat([]lossReport{{problem, -1}}, countReportedUploads(problem.Message))...)
			continue
		}
		for msn := firstMSN; rendition == track.Rendition && msn <= lastMSN; msn++ {
			reports = append(reports, lossReport{problem, msn})
		}
	}
	slices.SortStableFunc(reports, func(a, b lossReport) int { return cmp.Compare(a.msn, b.msn) })
	return reports
}

var lostFramesPattern = regexp.MustCompile(`(\d+) frames of (\S+) track`)

// countReportedUploads returns the number of uploads for which message can account. Frames count in keyframe
// intervals, and lost audio frames account for none.
func countReportedUploads(message string) int {
	match := lostFramesPattern.FindStringSubmatch(message)
	if match == nil {
		return 1
	}
	if match[2] == "AAC" {
		return 0
	}
	frameCount, _ := strconv.Atoi(match[1])
	return (frameCount + history.FramesPerSegment - 1) / history.FramesPerSegment
}

// matchesUpload reports whether r names the file of upload or of one of its parts, or an MSN above sealedMSN,
// the newest that the publisher had assigned before upload.
func (r lossReport) matchesUpload(upload *history.Upload, sealedMSN int64) bool {
	stem := strings.TrimSuffix(upload.Path, path.Ext(upload.Path)) + "."
	if upload.Path == "" {
		// Frames have no file name. A report names their rendition, or their connection.
		if stem = "rendition " + upload.Rendition; !strings.Contains(r.Message, "rendition ") {
			stem = "publishing resumes at the next keyframe"
		}
	}
	return r.Publisher == upload.Publisher && followsUpload(r.At, upload) && (r.msn > sealedMSN || strings.Contains(r.Message, stem))
}

func followsUpload(at time.Duration, upload *history.Upload) bool {
	return upload.Start <= at && at <= upload.End+reportTimeout
}

// listUnfetchedListings returns when each segment of track was listed whose bytes no client received.
func (x *index) listUnfetchedListings(track history.Track) []time.Duration {
	var instants []time.Duration
	for _, msn := range sortKeys(x.published[track]) {
		if found := x.published[track][msn]; found.upload == nil && !found.entry.Gap && !found.isForked {
			instants = append(instants, found.listing.End)
		}
	}
	return instants
}

// mayBeLostInCrash reports whether the publisher was killed before it had spooled
// upload or, in an outage, before it could pass upload to an origin. Otherwise the next
// process must report a whole segment, if its disk is intact.
func (x *index) mayBeLostInCrash(upload *history.Upload) bool {
	timeout := spoolTimeout
	if x.hasOutage(upload.Start, upload.End) {
		timeout = reportTimeout
	}
	return x.hasFault(upload.Start, upload.End+timeout, func(fault history.Fault) bool {
		isReportDue := fault.KeepsDisk && upload.PartCount == 0 && timeout == spoolTimeout
		return fault.Kind == history.FaultUnknown ||
			!isReportDue && fault.Kind == history.FaultKill && fault.Target == upload.Publisher && upload.Start <= max(fault.Start, fault.Stopped.Start)
	})
}

// mayHaveMissedReport reports whether the publisher's list of problems overflowed after upload.
func (x *index) mayHaveMissedReport(upload *history.Upload) bool {
	return slices.ContainsFunc(x.Problems, func(problem history.Problem) bool {
		return problem.IsOverflow && problem.Publisher == upload.Publisher && followsUpload(problem.At, upload)
	})
}

// removeFirst deletes the first element of *values that matches, and reports whether there was one.
func removeFirst[T any](values *[]T, matches func(T) bool) bool {
	index := slices.IndexFunc(*values, matches)
	if index >= 0 {
		*values = slices.Delete(*values, index, index+1)
	}
	return index >= 0
}
