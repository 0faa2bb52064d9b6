package server

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestWaitForProgressBlocksWhileALoopIsStuck(t *testing.T) {
	if len(listEngines()) == 1 {
		t.Skip("event loops require Linux")
	}
	isStuck, release := make(chan struct{}), make(chan struct{})
	f := variant{transport.EngineEpoll, plainHTTP1}.start(t, transport.Options{Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result {
		close(isStuck)
		<-release
		return transport.Result{Response: transport.NewErrorResponse(404)}
	})})
	f.WaitForProgress()
	_, err := io.WriteString(f.dial(), "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	requireNoError(t, err)
	<-isStuck
	hasReturned := make(chan struct{})
	go func() { f.WaitForProgress(); close(hasReturned) }()
	select {
	case <-hasReturned:
		t.Error("expected WaitForProgress to block while a handler blocks its loop")
	case <-time.After(100 * time.Millisecond):
	}
	close(release)
	<-hasReturned
	f.Close()
	f.WaitForProgress()
}

func TestConnectionsAreTrackedUntilTheyClose(t *testing.T) {
	runVariants(t, func(t *testing.T, v variant) {
		events := make(chan string, 2)
		f := v.start(t, transport.Options{
			Handler: transport.HandlerFunc(func(*transport.Request, time.Time) transport.Result { panic("the test sends no request") }),
			TrackConnection: func(local, remote netip.AddrPort) func() {
				events <- local.String() + " " + remote.String()
				return func() { events <- "closed" }
			},
		})
		connection := f.dial()
		for _, expected := range []string{f.Addr().String() + " " + connection.LocalAddr().String(), "closed"} {
			select {
			case actual := <-events:
				if actual != expected {
					t.Errorf("expected the event %q, got %q", expected, actual)
				}
			case <-time.After(testTimeout):
				t.Fatalf("expected the event %q", expected)
			}
			connection.Close()
		}
	})
}
