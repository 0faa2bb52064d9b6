package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// An upload can wait in memory for its playlist, for other renditions, or for the disk. Before it is answered, its
// receipt is written to the stream's receipt file. The next process reports each receipt that the spool lacks.
// See journal/design/ingest/crash-receipts.md.

const (
	receiptSuffix = ".json"
	// receiptTimeout bounds how long one blocked write delays responses.
	receiptTimeout = 200 * time.Millisecond
	// continuationTimeout is how long after a crash an encoder may take to show, by its playlist, which uploads are missing.
	continuationTimeout = 30 * time.Second
)

// receiptWrite is shared by the requests that wait for one write. ctx ends with it, or after receiptTimeout.
type receiptWrite struct {
	ctx    context.Context
	finish context.CancelFunc
}

// requestReceipts returns a channel that closes when the receipt file covers every upload so far.
func (s *stream) requestReceipts() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextReceiptWrite == nil {
		ctx, finish := context.WithTimeout(context.Background(), receiptTimeout)
		s.nextReceiptWrite = &receiptWrite{ctx, finish}
		wakeup.Send(s.receiptsChanged)
	}
	return s.nextReceiptWrite.ctx.Done()
}

// waitForReceipt delays the response to the upload of path until saved, a result of requestReceipts, closes. An encoder
// of parts sends its playlist after up to two such responses, and loses the lease if that is one part duration late.
func (s *stream) waitForReceipt(saved <-chan struct{}, path string) {
	var timeout <-chan time.Time
	s.mu.Lock()
	if time.Since(s.partSuppliedAt) < activeTimeout && !hlspush.IsSubtitleSegment(path) {
		timeout = time.After(s.partTarget / 4)
	}
	s.mu.Unlock()
	select {
	case <-saved:
	case <-timeout:
	}
}

// saveReceipts serves requestReceipts until stopped closes, and then deletes the file.
func (s *stream) saveReceipts(stopped <-chan struct{}) {
	path := filepath.Join(s.publisher.receiptDirectory, s.name+receiptSuffix)
	defer os.Remove(path)
	var saved []sequencer.Receipt
	var err error
	for {
		select {
		case <-stopped:
			return
		case <-s.receiptsChanged:
		}
		s.mu.Lock()
		requested := s.nextReceiptWrite
		s.nextReceiptWrite = nil
		receipts := slices.AppendSeq(s.timeline.ListReceipts(s.uploads.ListReceipts), maps.Keys(s.publishingReceipts))
		s.mu.Unlock()
		slices.SortFunc(receipts, compareReceipts)
		if wasFailing := err != nil; wasFailing || slices.CompareFunc(receipts, saved, compareReceipts) != 0 {
			if saved, err = receipts, writeReceipts(path, receipts); err != nil && !wasFailing {
				s.logger.Warn("cannot write the receipts; a crash would lose uploads unreported", "error", err)
			}
		}
		requested.finish()
	}
}

func compareReceipts(a, b sequencer.Receipt) int { return a.IngestedAt.Compare(b.IngestedAt) }

// writeReceipts overwrites the start of the file with one JSON value. Truncating or renaming would make ext4 flush it.
func writeReceipts(path string, receipts []sequencer.Receipt) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return json.NewEncoder(file).Encode(receipts)
}

// reportLostUploads reports the uploads that the previous process answered and did not spool, and deletes its receipts.
func (p *Publisher) reportLostUploads() error {
	if err := os.MkdirAll(p.receiptDirectory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(p.receiptDirectory)
	for _, entry := range entries {
		name, path := strings.TrimSuffix(entry.Name(), receiptSuffix), filepath.Join(p.receiptDirectory, entry.Name())
		p.snapshots.crashedStreams[name] = true
		var receipts []sequencer.Receipt
		if content, err := os.ReadFile(path); err != nil || json.NewDecoder(bytes.NewReader(content)).Decode(&receipts) != nil {
			p.problems.reportProblem(name, fmt.Sprintf("the uploads that were not in the spool when the publisher crashed are lost; %s, which names them, is damaged", path))
		}
		for _, receipt := range receipts {
			if !p.replicator.IsSpooled(name, receipt.IngestedAt) {
				p.problems.reportProblem(name, receipt.Label+" was not published: the publisher crashed before it was in the spool")
			}
		}
		os.Remove(path)
	}
	return err
}

// reportLostEncoders reports each crashed stream whose encoder has not continued its playlist within continuationTimeout.
// Nothing else can show the uploads whose receipts a power cut or a blocked disk has lost.
func (p *Publisher) reportLostEncoders() {
	select {
	case <-time.After(continuationTimeout):
	case <-p.closing:
		return
	}
	for name := range p.snapshots.crashedStreams {
		crashed, err := p.acquireStream(name)
		if err != nil {
			continue
		}
		crashed.update(func(time.Time) {
			if crashed.uploads.HasLostEncoder() {
				p.problems.reportProblem(name, "the publisher crashed, and the encoder has not continued its playlist: "+
					"if the power failed or the disk was blocked, the uploads after the last published segment are lost, and cannot be named")
			}
		})
		p.releaseStream(crashed)
	}
}
