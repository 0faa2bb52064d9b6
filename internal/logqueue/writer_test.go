package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestHealthyDestinationHasEachLineWhenWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		writer := NewWriter(&destination, nil)
		for index := range 3 {
			if fmt.Fprintln(writer, index); !strings.HasSuffix(destination.String(), fmt.Sprintln(index)) {
				t.Fatalf("expected line %d, got %q", index, destination.String())
			}
		}
	})
}

func TestBlockedDestinationDelaysOneWriteAndReportsTheDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 7
		const keptCount = 1 + maxQueuedBytes/lineBytes // The first line has left the queue.
		reader, destination := io.Pipe()
		var writer *Writer
		writer = NewWriter(destination, func(lineCount int) { fmt.Fprintln(writer, "dropped", lineCount) })
		var expected strings.Builder
		startedAt := time.Now()
		for index := range keptCount + excessCount {
			line := fmt.Sprintf("%*d\n", lineBytes-1, index)
			if fmt.Fprint(writer, line); index < keptCount {
				expected.WriteString(line)
			}
		}
		if actual := time.Since(startedAt); actual != writeTimeout {
			t.Errorf("expected the writes to take %v, got %v", writeTimeout, actual)
		}
		go func() {
			writer.Flush(time.Hour)
			destination.Close()
		}()
		if actual, _ := io.ReadAll(reader); string(actual) != expected.String()+fmt.Sprintln("dropped", excessCount) {
			t.Errorf("expected %d lines in order and a report, got %d bytes that end with %q", keptCount, len(actual), actual[max(0, len(actual)-20):])
		}
	})
}
