package peer

import (
	"io"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// ControlCounters count a node's traffic with other nodes, apart from media. A nil value counts nothing.
type ControlCounters struct{ sent, received prometheus.Counter }

func newControlCounters(metrics promauto.Factory) *ControlCounters {
	counters := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "segrelay_peer_control_bytes_total",
		Help: "Bytes of announcements, reports and queries, to and from parents and children, without TLS and HTTP/2 framing.",
	}, []string{"direction"})
	return &ControlCounters{counters.WithLabelValues("sent"), counters.WithLabelValues("received")}
}

func (c *ControlCounters) countSent(byteCount int) {
	if c != nil {
		c.sent.Add(float64(byteCount))
	}
}

func (c *ControlCounters) wrapReader(reader io.Reader) io.Reader {
	if c == nil {
		return reader
	}
	return &countingReader{reader, c.received}
}

func (c *ControlCounters) wrapWriter(writer io.Writer) io.Writer { return countingWriter{writer, c} }

type countingReader struct {
	reader  io.Reader
	counter prometheus.Counter
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.counter.Add(float64(count))
	return count, err
}

type countingWriter struct {
	writer   io.Writer
	counters *ControlCounters
}

func (w countingWriter) Write(buffer []byte) (int, error) {
	count, err := w.writer.Write(buffer)
	w.counters.countSent(count)
	return count, err
}
