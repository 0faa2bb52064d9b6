package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestRangeBeyondTheSizeIsRefusedUnlessItIsReversed(t *testing.T) {
	f := newFixture(t)
	path := f.getSegmentPath(f.join(""), "low", 109)
	for _, value := range []string{"bytes=100020-100010", "bytes=100001-0100000", "bytes=99999999999999999999999-99999999999999999999998"} {
		f.start(path, transport.Request{Range: value}).finish(200)
	}
	response := f.start(path, transport.Request{Range: "bytes=0100010-100020"}).finish(416)
	requireHeader(t, response, "Segrelay-Reason", "invalid-range")
	requireHeader(t, response, "Content-Range", "bytes */100000")
	requireContains(t, response, "\n")
}
