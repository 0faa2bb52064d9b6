package eventloop

import (
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// samplePath probes for a lost last packet only while a delivery is pending.
func TestWithheldLastByteIsTrackedUntilItsAcknowledgement(t *testing.T) {
	loop := &eventLoop{now: time.Now(), options: &transport.Options{}}
	c := newConnection(loop, -1, 0)
	c.input, c.hasInput = []byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), true
	requireNoError(t, c.receiveMessages())
	e := c.exchanges[0]
	c.startResponse(e, transport.Result{Response: transport.NewResponse(http.StatusOK, nil, []byte("body"))})
	e.CompleteAt = loop.now.Add(24 * time.Hour)
	c.sendOrDelayCompletion(e, 100)
	loop.now, e.LinkTask = e.CompleteAt, nil
	c.sendOrDelayCompletion(e, 100)
	if deliveries := c.path.deliveries; len(deliveries) != 1 || deliveries[0].endOffset != int64(len(loop.output.Wire)) {
		t.Errorf("expected one pending delivery that ends at offset %d, got %+v", len(loop.output.Wire), deliveries)
	}
}
