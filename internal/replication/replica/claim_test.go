package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/testutil"
)

// startLateWriter returns a replica whose writer has just delivered a 6 s segment after 11 s, for the second time.
func startLateWriter(isSoleOrigin bool) *testReplica {
	r := newTestReplica(0, nil)
	for msn := uint64(100); msn <= 102; msn++ {
		r.advanceTime(11 * time.Second)
		r.AcceptUpload(replication.UploadHeader{Epoch: epochA, IsSoleOrigin: isSoleOrigin}, replicationtest.SealSegment(epochA, msn), r.now)
	}
	return r
}

func TestLateWriterIsReplacedOnlyIfThePeerCannotBeAhead(t *testing.T) {
	for name, test := range map[string]struct {
		claim                    replication.Claim
		peerResponses            []replication.ClaimResponse
		silence                  time.Duration
		isSoleOrigin, isExpected bool
	}{
		"the peer consents":               {peerResponses: []replication.ClaimResponse{{}}, isExpected: true},
		"the peer does not answer":        {},
		"the writer then falls silent":    {silence: 12 * time.Second, isExpected: true},
		"the writer reaches no other":     {isSoleOrigin: true, isExpected: true},
		"the claimant relays the consent": {claim: replication.Claim{IsCorroborated: true}, isExpected: true},
		"the claimant relays a refusal":   {claim: replication.Claim{IsContested: true}, isSoleOrigin: true},
		"the claimant is behind too":      {claim: replication.Claim{Deficit: lease.Deficit{IsBehind: true}}, isSoleOrigin: true},
	} {
		r := startLateWriter(test.isSoleOrigin)
		r.advanceTime(test.silence)
		test.claim.Epoch = epochB
		if refusal := r.ConcludeClaim("final", test.claim, test.peerResponses, false, r.now).Refusal; (refusal == "") != test.isExpected {
			t.Errorf("%s: expected adoption to be %t, got the refusal %q", name, test.isExpected, refusal)
		}
	}
}

func TestRunningWriterDelaysATakeoverOnlyIfThePeerListedMore(t *testing.T) {
	for peerMSN, expected := range map[uint64]time.Duration{100: 12 * time.Second, 101: 12*time.Second + maxUnconsentedWait} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		claim := replication.Claim{Epoch: epochB, Progress: replication.Progress{Epoch: epochA, Current: replication.Entry{MSN: peerMSN}.GetPosition("720p")}}
		var actual time.Duration
		for ; actual < idleTimeout && r.ConcludeClaim("final", claim, nil, false, r.now).Refusal != ""; actual += time.Second {
			r.advanceTime(time.Second)
			r.ObservePublisher(epochA.Publisher, nil, nil, r.now)
		}
		if actual != expected {
			t.Errorf("the peer listed MSN %d: adopted after %v, expected %v", peerMSN, actual, expected)
		}
	}
}

func TestGrantWaitsForALateWritersNewestRecords(t *testing.T) {
	for _, isCopied := range []bool{true, false} {
		r, claim, newest := startLateWriter(false), replication.Claim{Epoch: epochB}, replicationtest.SealSegment(epochA, 103)
		var offered replication.Inventory
		offered.AddEntry("720p", replication.DescribeSegment(newest))
		r.ObserveInventory(Neighbor{Name: "peer", IsOrigin: true}, "final", offered, 0, r.now)
		if refusal := r.ConcludeClaim("final", claim, []replication.ClaimResponse{{}}, false, r.now).Refusal; refusal != "" || r.BuildGrant("final", claim, r.now).Refusal == "" {
			t.Fatalf("expected adoption without a grant while the peer lists MSN 103, got %q", refusal)
		}
		expectedMSN := uint64(102)
		if isCopied {
			r.FinishRepair(r.StartRepairs(r.now)[0], newest, r.now)
			expectedMSN = 103
		} else {
			r.advanceTime(maxCopyWait)
		}
		if response := r.BuildGrant("final", claim, r.now); response.Heads["720p"].MSN != expectedMSN {
			t.Errorf("expected a grant with the head at MSN %d, got %+v", expectedMSN, response)
		}
	}
}

func TestIsolationDoesNotCountAsTheWritersSilence(t *testing.T) {
	r, claim := newTestReplica(0, nil), replication.Claim{Epoch: epochB}
	r.ObservePeerUpdate("peer", nil, false, r.now)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	r.advanceTime(20 * time.Second)
	var actual time.Duration
	for ; actual < time.Minute && r.CheckClaim("final", claim, r.now).Refusal != ""; actual += time.Second {
		r.advanceTime(time.Second)
	}
	if expected := 12 * time.Second; actual != expected {
		t.Errorf("adopted %v after the isolation, expected %v, which is two segments", actual, expected)
	}
}

func TestPeersSilenceCountsTowardsTheConsentTimeout(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct{ silence, ownPause, expected time.Duration }{
		"the next update is not due": {silence: 400 * ms, expected: 600 * ms},
		"the update is overdue":      {silence: 700 * ms, expected: 400 * ms},
		"the peer is paused":         {silence: 5000 * ms, expected: 50 * ms},
		"this origin was paused":     {silence: 400 * ms, ownPause: 900 * ms, expected: 600 * ms},
	} {
		r := newTestReplica(0, nil)
		r.ObservePeerUpdate("peer", nil, false, r.now)
		for end := r.now.Add(test.silence); r.now.Before(end); r.now = r.now.Add(replication.TickInterval) {
			r.CheckClaim("final", replication.Claim{Epoch: epochB}, r.now)
		}
		now := r.now.Add(test.ownPause)
		r.CheckClaim("final", replication.Claim{Epoch: epochB}, now)
		if actual := r.GetConsentTimeout("peer", now); actual != test.expected {
			t.Errorf("%s: expected %v, got %v", name, test.expected, actual)
		}
	}
}

func TestOnlyMediaThatThePeerLacksRefutesItsFindingOfSilence(t *testing.T) {
	asking := newTestReplica(0, nil)
	asking.uploadSegment(replicationtest.SealSegment(epochA, 100))
	asking.advanceTime(20 * time.Second)
	request := asking.BuildConsentRequest("final", replication.Claim{Epoch: epochB}, asking.now)
	for msn, expectsConsent := range map[uint64]bool{100: true, 101: false} {
		resumed := newTestReplica(0, nil)
		resumed.uploadSegment(replicationtest.SealSegment(epochA, msn))
		if refusal := resumed.AcceptClaim("final", request, resumed.now).Refusal; (refusal == "") != expectsConsent {
			t.Errorf("MSN %d has just arrived: got the refusal %q, expected consent: %t", msn, refusal, expectsConsent)
		}
	}
}

func TestRestartedOriginVetoesItsPeerOnlyWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		interval                     time.Duration
		segmentCount                 uint64
		isWriterLate, expectsConsent bool
	}{
		"no segment does not refute silence":       {expectsConsent: true},
		"one segment refutes silence":              {interval: 6 * time.Second, segmentCount: 1},
		"late segments do not refute a deficit":    {interval: 10 * time.Second, segmentCount: 3, isWriterLate: true, expectsConsent: true},
		"slightly late ones do not either":         {interval: 6300 * time.Millisecond, segmentCount: 10, isWriterLate: true, expectsConsent: true},
		"a history in real time refutes a deficit": {interval: 6 * time.Second, segmentCount: 10, isWriterLate: true},
	} {
		r, claim := newTestReplica(0, startLateWriter(false).state), replication.Claim{Epoch: epochB, IsWriterLate: test.isWriterLate}
		for index := range test.segmentCount {
			r.advanceTime(test.interval)
			r.uploadSegment(replicationtest.SealSegment(epochA, 103+index))
		}
		if r.CheckClaim("final", claim, r.now).Refusal == "" {
			t.Errorf("%s: expected the origin's own lease to last", name)
		}
		if refusal := r.AcceptClaim("final", claim, r.now).Refusal; (refusal == "") != test.expectsConsent {
			t.Errorf("%s: expected consent to be %t, got the refusal %q", name, test.expectsConsent, refusal)
		}
	}
}

func TestRestartedOriginKeepsAWriterThatOnlyItsSlowPeerFindsLate(t *testing.T) {
	asking := startLateWriter(false)
	request := asking.BuildConsentRequest("final", replication.Claim{Epoch: epochB}, asking.now)
	if !request.IsWriterLate {
		t.Fatalf("expected a finding of lateness, got %+v", request)
	}
	peerMSN := asking.BuildInventory("final").Progress.Current.MSN
	restarted := newTestReplica(0, startLateWriter(false).state)
	for index := range uint64(4) {
		restarted.advanceTime(6 * time.Second)
		restarted.uploadSegment(replicationtest.SealSegment(epochA, peerMSN+1+index))
	}
	var violation error
	if restarted.AcceptClaim("final", request, restarted.now).Refusal == "" {
		violation = errors.New("the origin consented, although it has four punctual segments that its peer lacks")
	}
	testutil.ExpectFailure(t, "N287", violation)
}

func TestRepeatedPausesDoNotRenewASilentWriter(t *testing.T) {
	r, claim := newTestReplica(0, nil), replication.Claim{Epoch: epochB}
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	var observed time.Duration
	for ; observed < time.Minute && r.CheckClaim("final", claim, r.now).Refusal != ""; observed += time.Second {
		r.now = r.now.Add(1200 * time.Millisecond)
		r.Tick(r.now)
		r.advanceTime(time.Second)
	}
	if expected := 12 * time.Second; observed != expected {
		t.Errorf("permitted the claim after %v of observed silence, expected %v, which is two segments", observed, expected)
	}
}

func TestRecordCopiedDuringAClaimEndsTheWritersSilence(t *testing.T) {
	r, claim := newTestReplica(0, nil), replication.Claim{Epoch: epochB, IsForced: true}
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	r.advanceTime(2 * time.Second) // Only the peer receives the next record.
	missed := replicationtest.SealSegment(epochA, 101)
	r.AcceptClaim("final", claim, r.now)
	r.copyFromPeer(missed, RepairDelay)
	if grant := r.BuildGrant("final", claim, r.now); grant.Heads["720p"].MSN != missed.MSN || grant.Silence != 0 {
		t.Errorf("expected the head %d and no silence, got %+v", missed.MSN, grant)
	}
}
