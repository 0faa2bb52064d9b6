package peer

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer/datagram"
	"github.com/segrelay/segrelay/internal/segment"
)

type waitingSource struct{ Source }

func (waitingSource) Follow(string) bool                { return true }
func (waitingSource) Fetch(string, string, uint64) bool { return true }

func TestForwardedPrefixIsCompletedOnlyByTheVerifiedFrame(t *testing.T) {
	verified, err := segment.Seal(segment.Record{Stream: "s", Rendition: "r", MSN: 7, Kind: segment.KindMedia}, make([]byte, 1000))
	if err != nil {
		t.Fatal(err)
	}
	prefix := bytes.Clone(verified.Frame()[:700])
	corrupt := append(bytes.Clone(prefix), 1)
	for name, scenario := range map[string]struct {
		prefixes [][]byte
		expected []byte
	}{
		"one fetch":                  {[][]byte{verified.Frame()[:100], verified.Frame()[:900]}, verified.Frame()},
		"resumed from a second node": {[][]byte{prefix, verified.Frame()[:100]}, verified.Frame()},
		"corrupt first fetch":        {[][]byte{corrupt, verified.Frame()[:900]}, corrupt},
	} {
		store := cache.NewStore(cache.Limits{ListedSegments: 3, RetainedSegments: 7})
		server, err := Listen(ServerOptions{Address: "127.0.0.1:0", Store: store, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		server.Close()
		server.source = waitingSource{}
		synctest.Test(t, func(t *testing.T) {
			mux, recorder := http.NewServeMux(), httptest.NewRecorder()
			mux.HandleFunc("/{stream}/{rendition}/{msn}", server.serveSegments)
			arrival := server.Arrivals.Open("s", "r")
			go mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/s/r/7", nil))
			for _, published := range scenario.prefixes {
				arrival.Publish(7, published)
				synctest.Wait()
			}
			if recorder.Body.Len() < len(prefix) {
				t.Errorf("%s: forwarded %d bytes before verification, expected at least %d", name, recorder.Body.Len(), len(prefix))
			}
			store.Insert(verified)
			synctest.Wait()
			if !bytes.Equal(recorder.Body.Bytes(), scenario.expected) {
				t.Errorf("%s: sent %d bytes, which differ from the expected %d", name, recorder.Body.Len(), len(scenario.expected))
			}
		})
	}
}

func TestBurstConnDeliversEveryRecordInOrder(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: configureSocket}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	sender := &burstConn{Conn: datagram.NewConn(accepted)}
	defer sender.Close()

	// The last record is full, so only the timeout can flush it.
	sizes := []int{9, fullRecordSize, 9}
	for range 41 {
		sizes = append(sizes, fullRecordSize+22)
	}
	var records [][]byte
	source := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		records = append(records, make([]byte, size))
		_, _ = source.Read(records[len(records)-1])
	}
	go func() {
		for _, record := range records {
			_, _ = sender.Write(record)
		}
	}()
	expected := bytes.Join(records, nil)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(receiver, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received other bytes than were written; error %v", err)
	}
}

func FuzzReadLines(f *testing.F) {
	f.Add("\n{\"announcement\":{\"ready\":true,\"streams\":{\"s\":{\"r\":{\"last\":1}}}}}\n{\"update\":{\"streams\":{\"s\":null}}}\n")
	f.Fuzz(func(t *testing.T, input string) {
		messageCount := 0
		if err := readLines(strings.NewReader(input), func(watchMessage) { messageCount++ }); err == nil || messageCount > strings.Count(input, "\n")+1 {
			t.Fatalf("%d messages and error %v", messageCount, err)
		}
	})
}
