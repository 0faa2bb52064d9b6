package admission

import (
	"math"
	"testing"
)

// flowGroup is count connections that each deliver byteCount in a tick. isSlowed ones run far below their own peak rate.
type flowGroup struct {
	count, byteCount int64
	isSlowed         bool
}

func TestRemoteQueueIsToldFromViewersOwnLines(t *testing.T) {
	const sessionCount = 1000
	for name, test := range map[string]struct {
		ticks    [][]flowGroup
		hasQueue bool
	}{
		"more flows share a constant rate":    {[][]flowGroup{{{50, 100e3, false}}, {{125, 40e3, false}}}, true},
		"the rate grows with the flows":       {[][]flowGroup{{{50, 10e3, false}}, {{125, 10e3, false}}}, false},
		"slow lines accumulate beside others": {[][]flowGroup{{{50, 100e3, false}}, {{50, 100e3, false}, {75, 2e3, false}}}, false},
		"a burst slows most lines":            {[][]flowGroup{{{900, 30e3, true}}}, true},
		"the link shrinks to a tenth":         {[][]flowGroup{{{900, 300e3, false}}, {{900, 30e3, true}}}, true},
		"a fifth of all lines are slowed":     {[][]flowGroup{{{700, 30e3, false}, {180, 10e3, true}}}, false},
		"the link fills late in a tick":       {[][]flowGroup{{{50, 70e3, false}}, {{80, 62e3, false}}, {{170, 29e3, false}}}, true},
		"a burst begins beside slow lines":    {[][]flowGroup{{{900, 300e3, false}}, {{100, 50e3, false}}, {{900, 6e3, false}}}, false},
		"one tick's samples are late":         {[][]flowGroup{{{50, 100e3, false}}, {{30, 70e3, false}}, {{130, 60e3, false}}, {{125, 40e3, false}}}, true},
		"only slowed lines outlast the burst": {[][]flowGroup{{{900, 300e3, false}}, {{100, 10e3, true}}}, false},
	} {
		var detector queueDetector
		var hasQueue bool
		for _, groups := range test.ticks {
			increase := Usage{StartedWorkerCount: 1}
			for _, group := range groups {
				increase.DistantBytes += group.count * group.byteCount
				increase.DistantByteSquares += group.count * group.byteCount * group.byteCount
				if increase.PathSamples += group.count; group.isSlowed {
					increase.RemoteQueueSamples += group.count
				}
			}
			hasQueue = detector.detectQueue(increase, math.Inf(1), sessionCount, TickInterval)
		}
		if hasQueue != test.hasQueue {
			t.Errorf("%s: expected a queue to be %t, got %t", name, test.hasQueue, hasQueue)
		}
	}
}

func TestPlateauIsExplainedByTheSendRateAndConfirmedByCongestion(t *testing.T) {
	const byteCount = 6_000_000
	for name, test := range map[string]struct {
		second     Usage
		hasPlateau bool
	}{
		"half as many flows again":  {Usage{PathSamples: 75}, false},
		"they also lose packets":    {Usage{PathSamples: 75, BytesRetransmitted: byteCount / 2}, true},
		"they are also delayed":     {Usage{PathSamples: 75, DelayedSamples: 40}, true},
		"three times the flows":     {Usage{PathSamples: 150}, true},
		"they wait for a send rate": {Usage{PathSamples: 150, BytesSent: byteCount, HasLinkWaiters: true}, false},
	} {
		var detector plateauDetector
		var hasPlateau bool
		for _, increase := range []Usage{{PathSamples: 50}, test.second} {
			increase.DistantBytes, increase.DistantByteSquares = byteCount, byteCount*byteCount/increase.PathSamples
			hasPlateau = detector.detectPlateau(increase, byteCount/TickInterval.Seconds(), TickInterval)
		}
		if hasPlateau != test.hasPlateau {
			t.Errorf("%s: expected a plateau to be %t, got %t", name, test.hasPlateau, hasPlateau)
		}
	}
}

func TestLocalQueueLastsWhileFewConnectionsHavePacketsInIt(t *testing.T) {
	var detector queueDetector
	for index, tick := range []struct {
		queuedCount int64
		hasQueue    bool
	}{{2, false}, {8, true}, {2, true}, {0, false}, {2, false}} {
		increase := Usage{StartedWorkerCount: 1, PathSamples: 14, LocalQueueSamples: tick.queuedCount}
		if hasQueue := detector.detectQueue(increase, math.Inf(1), 60, TickInterval); hasQueue != tick.hasQueue {
			t.Errorf("tick %d: expected a queue to be %t, got %t", index, tick.hasQueue, hasQueue)
		}
	}
}
