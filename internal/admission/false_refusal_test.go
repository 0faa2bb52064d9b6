package admission

import (
	"testing"
	"time"
)

// download fetches the newest segment of rate in duration, while the controller ticks.
func (d *driver) download(sessions []*Session, rate int64, duration time.Duration) {
	for _, session := range sessions {
		session.RequestSegment(d.describe(rate), int(rate), true, d.now, d.now)
	}
	d.advance(duration)
	for _, session := range sessions {
		session.ResponseFinished(d.now, true)
	}
}

func (d *driver) adoptMany(count int) []*Session {
	sessions := make([]*Session, count)
	for index := range sessions {
		sessions[index] = d.adopt()
	}
	return sessions
}

func (d *driver) requireRoom(t *testing.T) {
	t.Helper()
	verdict := d.adopt().RequestPlaylist(d.describe(75e4), 0, d.now)
	if status := d.GetStatus(d.now); verdict != Admit || status.IsFull || status.Utilization > minSignificantLoad {
		t.Fatalf("expected no load, and room for a returning viewer and for joins, got verdict %d and %+v", verdict, status)
	}
}

func TestOneSlowViewerDuringAnEncoderOutageIsNoSaturation(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	slow, waiting, frozen := d.join(75e4), d.adoptMany(12), d.describe(75e4)
	for range 2 {
		d.download(append(waiting, slow), 75e4, 0)
	}
	for range 8 {
		for _, session := range waiting {
			session.RequestPlaylist(frozen, 0, d.now)
		}
		d.download([]*Session{slow}, 75e4, 1500*time.Millisecond)
		d.requireRoom(t)
	}
}

// During an outage, recorders read the window and wait for the segments that are missing.
func TestPausesBetweenUnrelatedSegmentsAreNoTransferTime(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	recorders, frozen := d.adoptMany(12), d.describe(75e4)
	fetchSegment := func(session *Session, msn uint64) {
		media := *frozen
		media.MSN = msn
		session.RequestSegment(&media, 75e4, msn == frozen.MSN, d.now, d.now)
		session.ResponseFinished(d.now, true)
	}
	for _, session := range recorders {
		fetchSegment(session, frozen.MSN-1)
		fetchSegment(session, frozen.MSN)
	}
	for index := range uint64(12) {
		for _, session := range recorders {
			if index%3 == 0 {
				session.RequestPlaylist(frozen, frozen.MSN+1, d.now)
			}
			fetchSegment(session, frozen.MSN-30+2*index)
		}
		d.advance(time.Second)
		d.requireRoom(t)
	}
}

// A reload that repeats one that timed out was not sent on receipt of a segment.
func TestRepeatedReloadIsNoTransferTime(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	sessions, frozen := d.adoptMany(12), d.describe(75e4)
	for index := range 8 {
		for _, session := range sessions {
			for range 2 {
				session.RequestSegment(frozen, 75e4, true, d.now, d.now)
				session.ResponseFinished(d.now, true)
			}
		}
		d.advance(time.Duration(min(index, 1)) * time.Second)
		for _, session := range sessions {
			session.RequestPlaylist(frozen, frozen.MSN+1, d.now)
		}
		d.advance(500 * time.Millisecond)
		d.requireRoom(t)
	}
}

func TestOneLargeTransferDoesNotOutweighTheOthers(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	sessions := d.adoptMany(12)
	for range 2 {
		d.download(sessions, 1e5, 0)
	}
	sessions[0].RequestSegment(d.describe(1e5), 5e6, true, d.now, d.now)
	d.advance(1500 * time.Millisecond)
	sessions[0].ResponseFinished(d.now, true)
	d.download(sessions[1:], 1e5, 0)
	d.advance(TickInterval)
	d.requireRoom(t)
}

func TestAFewSlowViewersDoNotCloseTheReserve(t *testing.T) {
	for slowCount, expected := range map[int]Verdict{minLinkLimit - 1: Admit, minLinkLimit: RefuseFull} {
		d := newDriver(Limits{IsMeasured: true})
		slow, waiting, frozen := d.adoptMany(slowCount), d.adoptMany(12), d.describe(75e4)
		for range 2 {
			d.download(append(waiting, slow...), 75e4, 0)
		}
		for range 6 {
			for _, session := range waiting {
				session.RequestPlaylist(frozen, 0, d.now)
			}
			d.download(slow, 75e4, 1500*time.Millisecond)
		}
		if actual := d.adopt().RequestPlaylist(frozen, 0, d.now); actual != expected {
			t.Errorf("%d slow viewers: expected verdict %d, got %d", slowCount, expected, actual)
		}
	}
}

// No join tells a restarted edge the stream's rates, from which it derives what a fast link is.
func TestReturningViewersOnSlowLinksAreNoSaturation(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	sessions := d.adoptMany(40)
	for range 2 {
		for _, session := range sessions {
			session.RequestSegment(d.describe(75e4), 75e4, true, d.now, d.now)
		}
		d.advance(time.Second)
		d.now = d.now.Add(100 * time.Millisecond)
		for _, session := range sessions {
			session.ResponseFinished(d.now, true)
		}
	}
	for range 12 {
		d.download(sessions, 75e4, 1500*time.Millisecond)
		d.requireRoom(t)
	}
}

func TestJoinFloodDoesNotHoldBackSwitches(t *testing.T) {
	const viewerCount, viewerLoad, floodLoad = 200, 0.2, 0.75
	d := newDriver(Limits{IsMeasured: true})
	sessions := d.adoptMany(viewerCount)
	for tickIndex := range 20 * 8 {
		for index := tickIndex % 8; index < viewerCount; index += 8 {
			d.fetch(sessions[index], 1e5)
		}
		countAdmissions(func() bool { return d.join(1e5) != nil })
		d.usage.BusyTime += time.Duration((viewerLoad + floodLoad) * float64(TickInterval))
		d.usage.SessionlessTime += time.Duration(floodLoad * float64(TickInterval))
		d.advance(TickInterval)
	}
	countAdmissions(func() bool { return d.join(1e5) != nil })
	switchCount := 0
	for _, session := range sessions {
		if d.fetch(session, 3e5) == Admit {
			switchCount++
		}
	}
	// Each switch adds 0.002 to the load, so 350 would fit beside no flood, and 157 beside its share.
	if switchCount < 140 || switchCount > 170 {
		t.Errorf("expected 140 to 170 of %d switches, got %d", viewerCount, switchCount)
	}
}

func TestQueuedHandshakesDeferJoinsDuringASurgeOnly(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	for index, step := range []struct {
		handshakeDelay, duration time.Duration
		expected                 Verdict
	}{
		{maxHandshakeDelay, time.Second, Admit},
		{time.Second, TickInterval, Defer},
		{0, TickInterval, Admit},
		{time.Second, maxHandshakeSurge - TickInterval, Defer},
		{time.Second, TickInterval, Admit},
	} {
		d.usage.HandshakeDelay = step.handshakeDelay
		d.advance(step.duration)
		if actual := d.Join("final", d.describe(1e5), d.now, d.issueToken); actual != step.expected {
			t.Errorf("step %d: expected verdict %d, got %d", index, step.expected, actual)
		}
	}
}

func TestAudioFetchedFirstAfterAnOutageDoesNotMakeVideoASwitch(t *testing.T) {
	const videoRate, audioRate = 5e5, 1e4
	d := newDriver(Limits{MaxBitsPerSecond: 8e6})
	session := d.join(videoRate)
	fetchNext := func(rate int64, msn uint64) Verdict {
		media := d.describe(rate)
		media.MSN = msn
		verdict, _ := session.RequestSegment(media, 0, true, d.now, d.now)
		session.ResponseFinished(d.now, true)
		return verdict
	}
	fetchNext(videoRate, 1)
	fetchNext(audioRate, 1)
	d.SetLimits(Limits{MaxBitsPerSecond: 1e6}) // No switch up fits any more.
	d.advance(3 * time.Second)
	for msn := range uint64(4) {
		fetchNext(audioRate, 2+msn)
	}
	if verdict := fetchNext(videoRate, 2); verdict != Admit {
		t.Fatalf("expected the present rendition to be served, got verdict %d", verdict)
	}
	for msn := range uint64(3) {
		d.advance(time.Second)
		fetchNext(audioRate, 6+msn)
	}
	if actual := d.demand.Load(); actual != audioRate {
		t.Errorf("expected a demand of %d after 3 s of the lower rendition alone, got %d", int(audioRate), actual)
	}
}
