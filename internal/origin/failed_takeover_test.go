package origin

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/testutil"
)

// blockHandshakes makes the client's new connections to target wait until the returned function is called.
func (f *fixture) blockHandshakes(client *spool.Client, target testOrigin) (unblock func()) {
	targets, unblocked := f.listTargets(target), make(chan struct{})
	targets[0].TLS = targets[0].TLS.Clone()
	verifyConnection := targets[0].TLS.VerifyConnection
	targets[0].TLS.VerifyConnection = func(state tls.ConnectionState) error {
		if <-unblocked; verifyConnection == nil {
			return nil
		}
		return verifyConnection(state)
	}
	client.SetOrigins(nil)
	client.SetOrigins(targets)
	unblock = sync.OnceFunc(func() { close(unblocked) })
	f.t.Cleanup(unblock)
	return unblock
}

func requireUnansweredTakeover(t *testing.T, client *spool.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := client.Takeover(ctx, "final"); err == nil || !strings.Contains(err.Error(), "no origin has answered") {
		t.Errorf(`expected an error with "no origin has answered", got %v`, err)
	}
}

func TestFailedTakeoverDoesNotApplyWhenTheOriginAnswersAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target := f.openOrigin("origin-1")
	expected := f.waitForGrant(f.openClient(t.TempDir(), target)).Epoch
	standby := f.openClient(t.TempDir(), target)
	standby.WatchOrigins("final")
	unblock := f.blockHandshakes(standby, target)
	requireUnansweredTakeover(t, standby)
	time.Sleep(100 * time.Millisecond) // The cancellation of the claim is asynchronous.
	unblock()
	f.waitUntil("the standby reaches the origin", func() bool { return standby.WatchOrigins("final").IsReachable })
	time.Sleep(500 * time.Millisecond)
	target.mu.Lock()
	defer target.mu.Unlock()
	if actual := target.replica.BuildInventory("final").Epoch; actual != expected {
		t.Errorf("expected the writer's epoch %s, got %s", expected, actual)
	}
}

func TestTakeoverOnTheWriterRequiresAnOriginsAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target := f.openOrigin("origin-1")
	writer, standby := f.openClient(t.TempDir(), target), f.openClient(t.TempDir(), target)
	first := f.waitForGrant(writer)
	testutil.Must(t, writer.Takeover(t.Context(), "final"))
	if actual := f.waitForGrant(writer).Epoch; actual != first.Epoch {
		t.Errorf("expected the connected writer to keep the epoch %s, got %s", first.Epoch, actual)
	}

	writer.SetOrigins(nil)
	testutil.Must(t, standby.Takeover(t.Context(), "final"))
	second := f.waitForGrant(standby)
	requireUnansweredTakeover(t, writer)

	unblock := f.blockHandshakes(writer, target)
	time.AfterFunc(50*time.Millisecond, unblock) // The writer learns of its fence during the call.
	testutil.Must(t, writer.Takeover(t.Context(), "final"))
	if actual := f.waitForGrant(writer).Epoch; actual.Compare(second.Epoch) <= 0 {
		t.Errorf("expected an epoch above the standby's %s, got %s", second.Epoch, actual)
	}
}
