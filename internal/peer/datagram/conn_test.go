package datagram

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

// The times in these tests are virtual.

const (
	longRoundTrip = 160 * time.Millisecond
	// setUpDuration covers the probes and the calibration.
	setUpDuration = 2 * time.Second
	partSize      = referenceBurstSize / 5
	partInterval  = 200 * time.Millisecond
)

func startFixture(t *testing.T, profile packetline.Profile) *fixture {
	f := newFixture(t, profile, 1)
	time.Sleep(setUpDuration)
	return f
}

func dropPacket([]byte) [][]byte { return nil }

func TestLossCostsNoRoundTrip(t *testing.T) {
	reordering := newLongProfile(longRoundTrip, 0.01)
	reordering.ReorderProbability, reordering.ReorderDelay = 0.1, 10*time.Millisecond
	for name, test := range map[string]struct {
		profile        packetline.Profile
		maxRepairShare float64
	}{
		"clean":      {newLongProfile(longRoundTrip, 0), 0.04},
		"1%":         {newLongProfile(longRoundTrip, 0.01), 0.1},
		"3%":         {newLongProfile(80*time.Millisecond, 0.03), 0.16},
		"reordering": {reordering, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, test.profile)
				delays := f.sendBursts(t, 50, partSize, partInterval)
				if delay := delays[len(delays)-2]; delay > 25*time.Millisecond {
					t.Errorf("expected all bursts but one within 25 ms of the propagation delay, got %v", delays)
				}
				repairShare := float64(f.serverCounters.RepairBytes.Load()) / float64(f.serverCounters.SourceBytes.Load())
				if repairShare > test.maxRepairShare || !f.usesUDP() {
					t.Errorf("expected UDP with a repair share of at most %v, got %v", test.maxRepairShare, repairShare)
				}
			})
		})
	}
}

func TestIdleConnectionSendsItsFirstSegmentWithoutSlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newLongProfile(longRoundTrip, 0))
		time.Sleep(time.Minute)
		if delay := f.sendBursts(t, 1, referenceBurstSize, time.Second)[0]; delay > longRoundTrip/4 {
			t.Errorf("expected the first burst within %v, got %v", longRoundTrip/4, delay)
		}
	})
}

func TestRateIsBoundedAndFollowsTheBottleneck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := newLongProfile(longRoundTrip, 0.01)
		profile.BitsPerSecond = 100e9
		f := startFixture(t, profile)
		if f.sendBursts(t, 8, referenceBurstSize, time.Second); f.getRate() != maxRate {
			t.Errorf("rate on a fast link: expected %v, got %v", maxRate, f.getRate())
		}
		const bottleneck = 40e6
		f.downstream.configure(func(r *simulatedRoute) { r.line.BitsPerSecond, r.line.QueueLimit = bottleneck, 30*time.Millisecond })
		f.sendBursts(t, 3, referenceBurstSize, time.Second)
		f.downstream.configure(func(r *simulatedRoute) { r.line.OverflowCount = 0 })
		f.sendBursts(t, 10, referenceBurstSize, time.Second)
		if share := f.getRate() * 8 / bottleneck; share < 0.6 || share > 1.4 {
			t.Errorf("expected a rate near the bottleneck's, got %v times that", share)
		}
		f.downstream.configure(func(r *simulatedRoute) {
			if r.line.OverflowCount > 200 {
				t.Errorf("expected at most 2%% of 10,000 packets to overflow the buffer, got %d", r.line.OverflowCount)
			}
		})
	})
}

func TestStreamSharesACongestedLinkWithTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, burstCount = 100e6, 30
		f := newFixture(t, packetline.Profile{Delay: 40 * time.Millisecond, BitsPerSecond: linkRate, QueueLimit: 80 * time.Millisecond}, 1)
		flows := newCUBICFlows(4, 0)
		f.downstream.configure(func(r *simulatedRoute) { r.crossTraffic = flows })
		time.Sleep(setUpDuration)
		if delay := f.sendBursts(t, burstCount, referenceBurstSize, time.Second)[burstCount*9/10]; delay > time.Second {
			t.Errorf("expected the stream to keep up, got a delay of %v", delay)
		}
		f.downstream.configure(func(*simulatedRoute) {
			if share := float64(flows.byteCount) * 8 / f.client.getTime().Seconds() / linkRate; share < 0.65 {
				t.Errorf("expected four TCP flows to keep at least 65%% of the link, got %.2f", share)
			}
		})
	})
}

func TestShortOutageDoesNotCollapseTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newLongProfile(longRoundTrip, 0))
		rate := f.getRate()
		setFilter := func(filter func([]byte) [][]byte) {
			f.downstream.configure(func(r *simulatedRoute) { r.filter = filter })
		}
		setFilter(dropPacket)
		time.AfterFunc(70*time.Millisecond, func() { setFilter(nil) })
		if f.sendBursts(t, 20, partSize, 20*time.Millisecond); f.getRate() < rate/2 || f.serverCounters.Fallbacks.Load() > 0 {
			t.Errorf("expected UDP with at least half of the rate %v, got %v", rate, f.getRate())
		}
	})
}

func TestSaturatedLinkChangesToTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := newLongProfile(longRoundTrip, 0)
		profile.BitsPerSecond = 8e6
		f := startFixture(t, profile)
		if f.sendBursts(t, 5, referenceBurstSize, time.Second); f.usesUDP() {
			t.Error("expected TCP for a stream that exceeds the link")
		}
		if f.sendBursts(t, 10, 1000, time.Second); !f.usesUDP() {
			t.Error("expected UDP again after the overload")
		}
	})
}

// The fixture's TCP connection has no rate limit.
func TestStreamStaysOnTimeWhenOnlyUDPIsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := newLongProfile(longRoundTrip, 0)
		profile.BitsPerSecond = 2e6
		f := startFixture(t, profile)
		f.sendBursts(t, 5, referenceBurstSize, time.Second) // These reveal the limit.
		var violation error
		if delay := slices.Max(f.sendBursts(t, 15, referenceBurstSize, time.Second)); delay > saturationTimeout+longRoundTrip {
			t.Errorf("expected TCP after a backlog of %v, got a delay of %v", saturationTimeout, delay)
		} else if delay > time.Second {
			violation = fmt.Errorf("another attempt at UDP delayed a burst by %v", delay)
		}
		testutil.ExpectFailure(t, "N453", violation)
	})
}

func TestStreamContinuesOnTCPWhileUDPIsBlocked(t *testing.T) {
	dropLargePacket := func(packet []byte) [][]byte { return slices.Repeat([][]byte{packet}, 1-min(len(packet)/1200, 1)) }
	for name, test := range map[string]struct {
		downstream, upstream func([]byte) [][]byte
		maxDelay             time.Duration
	}{
		"both directions":  {dropPacket, dropPacket, 3 * longRoundTrip},
		"data":             {dropPacket, nil, 3 * longRoundTrip},
		"acknowledgements": {nil, dropPacket, 3 * longRoundTrip},
		"large packets":    {dropLargePacket, nil, 8 * longRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, newLongProfile(longRoundTrip, 0))
				setFilters := func(downstream, upstream func([]byte) [][]byte) {
					f.downstream.configure(func(r *simulatedRoute) { r.filter = downstream })
					f.upstream.configure(func(r *simulatedRoute) { r.filter = upstream })
				}
				f.sendBursts(t, 5, partSize, partInterval)
				setFilters(test.downstream, test.upstream)
				if delay := slices.Max(f.sendBursts(t, 20, partSize, time.Second)); delay > test.maxDelay || f.usesUDP() {
					t.Errorf("expected TCP within %v, got a delay of %v", test.maxDelay, delay)
				}
				if count := f.serverCounters.Fallbacks.Load(); count != 1 || f.client.ReceivesUDP() {
					t.Errorf("expected one change to TCP that the receiver notices, got %d", count)
				}
				setFilters(nil, nil)
				if f.sendBursts(t, 5, partSize, time.Second); !f.usesUDP() || !f.client.ReceivesUDP() {
					t.Error("expected UDP again")
				}
			})
		})
	}
}

func TestForgedAndReplayedPacketsChangeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newLongProfile(longRoundTrip, 0))
		for _, route := range []*simulatedRoute{f.downstream, f.upstream} {
			var history [][]byte
			random := rand.New(rand.NewPCG(1, 1))
			route.configure(func(r *simulatedRoute) {
				r.filter = func(packet []byte) [][]byte {
					history = append(history, bytes.Clone(packet))
					forged := bytes.Clone(packet)
					forged[random.IntN(len(forged))] ^= 1 << random.IntN(8)
					return [][]byte{forged, bytes.Clone(packet[:1+random.IntN(len(packet)-1)]), packet, bytes.Clone(history[random.IntN(len(history))])}
				}
			})
		}
		f.sendBursts(t, 20, partSize, partInterval)
		if restored, resent := f.clientCounters.RestoredPackets.Load(), f.serverCounters.RetransmittedBytes.Load(); restored > 0 || resent > 0 || !f.usesUDP() {
			t.Errorf("expected UDP without repair, got %d restored packets and %d retransmitted bytes", restored, resent)
		}
	})
}

// TestEveryByteArrivesOnAnyNetwork changes both lines at random, with outages.
func TestEveryByteArrivesOnAnyNetwork(t *testing.T) {
	for seed := range testutil.SelectByMode[uint64](20, 1000) {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			random := rand.New(rand.NewPCG(seed, 1))
			f := newFixture(t, newLongProfile(time.Duration(20+random.IntN(300))*time.Millisecond, 0), seed)
			size, interval := 1+random.IntN(1<<(8+random.IntN(12))), time.Duration(random.IntN(300_000))*time.Microsecond
			go func() {
				for t.Context().Err() == nil {
					[]*simulatedRoute{f.downstream, f.upstream}[random.IntN(2)].configure(func(r *simulatedRoute) {
						r.line.Profile = packetline.Profile{
							Delay: f.delay + time.Duration(random.IntN(30))*time.Millisecond, BitsPerSecond: float64(int(1e6) << random.IntN(11)),
							QueueLimit: time.Duration(random.IntN(200)) * time.Millisecond, LossProbability: []float64{0, 0.01, 0.05, 0.3, 1}[random.IntN(5)],
							MeanBurstLength: float64(random.IntN(8)), ReorderProbability: random.Float64() / 2, ReorderDelay: time.Duration(random.IntN(100)) * time.Millisecond,
						}
					})
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				}
			}()
			f.sendBursts(t, 40, size, interval)
		})
	}
}

func TestReaderThatStopsBoundsTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newLongProfile(longRoundTrip, 0))
		testutil.Must(t, f.server.SetWriteDeadline(time.Now().Add(time.Minute)))
		writtenCount, records := 0, make([]byte, 1<<20)
		for ; ; writtenCount++ {
			records[0] = byte(writtenCount)
			if _, err := f.server.Write(records); errors.Is(err, os.ErrDeadlineExceeded) {
				break
			} else if err != nil || writtenCount*len(records) > receiveWindow+sendWindow {
				t.Fatalf("write %d: expected a timeout within the windows, got %v", writtenCount, err)
			}
		}
		for index := range writtenCount {
			if _, err := io.ReadFull(f.client, records); err != nil || records[0] != byte(index) {
				t.Fatalf("read %d: got write %d and the error %v", index, records[0], err)
			}
		}
	})
}

func TestCloseDeliversTheBytesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newLongProfile(longRoundTrip, 0))
		f.downstream.configure(func(r *simulatedRoute) { r.filter = dropPacket })
		expected := bytes.Repeat([]byte("last"), 50_000)
		_, err := f.server.Write(expected)
		testutil.Must(t, errors.Join(err, f.server.Close()))
		if actual, err := io.ReadAll(f.client); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("expected %d bytes and the end, got %d and %v", len(expected), len(actual), err)
		}
	})
}

func TestMarkerIsFoundOnlyBetweenRecords(t *testing.T) {
	stream := slices.Concat(newRecord(bytes.Repeat([]byte{framingMarker}, 0xff)), newRecord(nil), []byte{framingMarker, 1})
	for readSize := 1; readSize <= len(stream); readSize++ {
		var scanner recordScanner
		offset := 0
		for data := range slices.Chunk(stream, readSize) {
			if index := scanner.findMarker(data); index >= 0 {
				offset += index
				break
			}
			offset += len(data)
		}
		if offset != len(stream)-2 {
			t.Fatalf("reads of %d bytes: expected the marker at %d, got %d", readSize, len(stream)-2, offset)
		}
	}
}

func TestUnpreparedConnectionPassesTheMarkerToTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newDelayedPipe(0)
		defer server.Close()
		expected := []byte{framingMarker, 1, 2}
		client.Write(expected)
		client.Close()
		if actual, err := io.ReadAll(NewConn(server)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("expected %v, got %v and %v", expected, actual, err)
		}
	})
}
