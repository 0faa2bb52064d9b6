package config

import (
	"regexp"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// MaxOrigins is the largest number of enabled origins: each origin has at most one peer.
const MaxOrigins = 2

var sha256Pattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// validate reports every inconsistent value, and fills in the node addresses that are derived.
func (c *Cluster) validate(report *errorReport) {
	if c.Version != FormatVersion {
		report.add(keyPath{"version"}, "expected %d, got %d", FormatVersion, c.Version)
	}
	if c.CredentialsDirectory == "" {
		report.add(keyPath{"credentials_directory"}, "expected a directory path")
	}
	if c.DrainTimeout > time.Hour {
		report.add(keyPath{"drain_timeout"}, "expected at most 1h, got %s", c.DrainTimeout)
	}
	c.Window.validate(report, keyPath{"window"})
	c.Ingest.validate(report, keyPath{"ingest"})
	if c.Ingest.MaxSegmentSize > c.Window.MaxBytes {
		report.add(keyPath{"window", "max_bytes"}, "expected at least ingest.max_segment_size (%s), got %s", c.Ingest.MaxSegmentSize, c.Window.MaxBytes)
	}
	c.Viewer.validate(report, keyPath{"viewer"})
	c.validateStreams(report)
	c.validateNodes(report)
	c.validateRouting(report)
	c.validateCDN(report)
}

func (w Window) validate(report *errorReport, key keyPath) {
	// RFC 8216 section 6.2.2: a live playlist spans at least three target durations.
	if w.ListedSegments < 3 || w.ListedSegments > 1000 {
		report.add(key.join("listed_segments"), "expected 3 to 1000, got %d", w.ListedSegments)
	}
	if w.RetainedSegments <= w.ListedSegments || w.RetainedSegments > 4000 {
		report.add(key.join("retained_segments"), "expected more than listed_segments (%d) and at most 4000, got %d", w.ListedSegments, w.RetainedSegments)
	}
}

func (i Ingest) validate(report *errorReport, key keyPath) {
	for index, name := range i.AllowedStreams {
		validateStreamName(report, key.join("allowed_streams", index), name)
	}
	if i.MaxSegmentSize < KiB || i.MaxSegmentSize > segment.MaxBodySize {
		report.add(key.join("max_segment_size"), "expected 1KiB to %s, got %s", ByteSize(segment.MaxBodySize), i.MaxSegmentSize)
	}
	report.requireBoth(key, "tls_cert", i.TLSCert, "tls_key", i.TLSKey)
}

func (c *Cluster) validateStreams(report *errorReport) {
	firstIndexes := map[string]int{}
	for index, stream := range c.Streams {
		key := keyPath{"streams", index}
		validateStreamName(report, key.join("name"), stream.Name)
		if firstIndex, found := firstIndexes[stream.Name]; found {
			report.add(key.join("name"), "duplicate stream %q; first listed on line %d", stream.Name, report.findLine(keyPath{"streams", firstIndex}))
		} else {
			firstIndexes[stream.Name] = index
		}
		validateDigests(report, key.join("ingest_token_sha256"), stream.IngestTokenSHA256)
		stream.validateLatency(report, key)
		if stream.JWT != nil {
			stream.JWT.validate(report, key.join("jwt"))
		}
	}
}

// validateDigests also converts digests to lowercase.
func validateDigests(report *errorReport, key keyPath, digests []string) {
	for index, digest := range digests {
		if digests[index] = strings.ToLower(digest); !sha256Pattern.MatchString(digests[index]) {
			// The value is omitted because it may be the token itself.
			report.add(key.join(index), "expected the 64 hexadecimal digits that segrelay token prints")
		}
	}
}

func validateStreamName(report *errorReport, key keyPath, name string) {
	if err := segment.ValidateName(name); err != nil {
		report.add(key, "%v", err)
	}
}
