package peer

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"sync/atomic"
)

// Consecutive reports repeat most of their bytes. A watcher therefore continues its request body as a gzip
// stream once the response has offered that, which costs no round trip.
const (
	reportEncoding = "gzip"
	// reportCompressionLevel is the lowest at which compress/flate keeps its history across short writes.
	reportCompressionLevel = 2
	// A watch without summaries has only short lines, and saves the compressor, whose tables take 1 MB.
	minCompressedLineBytes = 256
	// gzipFirstByte is a control character, so no JSON text contains it.
	gzipFirstByte = 0x1f
)

// reportWriter passes each write on at once.
type reportWriter struct {
	destination io.Writer
	mayCompress atomic.Bool
	compressor  *gzip.Writer
	// buffer joins the short writes of compressor.
	buffer *bufio.Writer
}

func (w *reportWriter) Write(line []byte) (int, error) {
	if w.compressor == nil && (len(line) < minCompressedLineBytes || !w.mayCompress.Load()) {
		return w.destination.Write(line)
	}
	if w.compressor == nil {
		w.buffer = bufio.NewWriter(w.destination)
		w.compressor, _ = gzip.NewWriterLevel(w.buffer, reportCompressionLevel) // The level is valid.
	}
	_, _ = w.compressor.Write(line) // Flush returns the same error.
	if err := w.compressor.Flush(); err != nil {
		return 0, err
	}
	return len(line), w.buffer.Flush()
}

// readReports passes the reports that a reportWriter wrote to handle. It always returns an error.
func readReports(body io.Reader, handle func(Report)) error {
	buffered, handle := bufio.NewReader(body), joinReportLines(handle)
	if err := readLines(plainPrefixReader{buffered}, handle); !errors.Is(err, io.EOF) {
		return err
	}
	decompressor, err := gzip.NewReader(buffered)
	if err != nil {
		return err
	}
	return readLines(decompressor, handle)
}

// plainPrefixReader ends before the first gzipFirstByte.
type plainPrefixReader struct{ source *bufio.Reader }

func (r plainPrefixReader) Read(buffer []byte) (int, error) {
	if _, err := r.source.Peek(1); err != nil {
		return 0, err
	}
	available, _ := r.source.Peek(r.source.Buffered()) // The bytes are in the buffer.
	if available[0] == gzipFirstByte {
		return 0, io.EOF
	}
	plain, _, _ := bytes.Cut(available, []byte{gzipFirstByte})
	return r.source.Discard(copy(buffer, plain))
}
