package audience

import (
	"math"
	"slices"
	"time"
)

// Each edge limits the byte rate of a session by itself. The origins find a session that uses that rate on several
// edges at once, and have those edges divide it.

const (
	// utilizationTimeConstant is that of the average of the share of its byte rate that a session uses.
	utilizationTimeConstant = 10 * time.Second
	// One viewer uses at most a third. A session without a subject is sampled only above minAnonymousUtilization.
	minAnonymousUtilization = 0.5
	// minDividedUtilization is below 1, so that the rule is renewed while the divided rate is used up.
	minDividedUtilization = 0.8
	// A rule is renewed each divisorInterval, and lasts for divisorRetention.
	divisorInterval, divisorRetention = time.Minute, 2 * time.Minute
)

// getByteRateKey returns the key in Tracker.Limits of the rule that has the ByteRateDivisor of a session.
func getByteRateKey(sessionID uint64) uint64 { return ^sessionID }

// ObserveByteRateUse notes a response that takes duration at the session's undivided byte rate.
func (r *Record) ObserveByteRateUse(duration time.Duration) { r.byteRateUse.Add(int64(duration)) }

// GetByteRateDivisor returns the number of edges among which the session's byte rate is divided. r may be nil.
func (r *Record) GetByteRateDivisor() int {
	if r == nil {
		return 1
	}
	return max(int(r.byteRateDivisor.Load()), 1)
}

// updateByteRate adds the use in the last elapsed time to r.utilization, and applies rule. The caller holds r.mu.
func (r *Record) updateByteRate(elapsed time.Duration, rule Rule) {
	r.byteRateDivisor.Store(int32(rule.ByteRateDivisor))
	decay := max(1-float64(elapsed)/float64(utilizationTimeConstant), 0)
	r.utilization = r.utilization*decay + float64(r.byteRateUse.Swap(0))/float64(utilizationTimeConstant)
}

// addByteRateRules adds a rule for each session of periods that uses up its byte rate on several edges together.
func addByteRateRules(rules Rules, periods []playingPeriod, now time.Time) {
	bySession := map[uint64][]playingPeriod{}
	for _, period := range periods {
		bySession[period.sessionID] = append(bySession[period.sessionID], period)
	}
	for sessionID, periods := range bySession {
		newest, sum, highest := slices.MaxFunc(periods, compareEnds), 0.0, 0.0
		for _, period := range periods {
			if period.getEnd()-max(period.getStart(), newest.getStart()) >= minOverlap {
				sum, highest = sum+period.utilization, max(highest, period.utilization)
			}
		}
		// Unlike the number of edges, this ratio ignores those from which a player gets only its audio or playlists.
		if divisor := math.Round(sum / highest); sum > minDividedUtilization && divisor > 1 {
			version := uint64(now.Truncate(divisorInterval).Unix())*maxPeriodsPerSubject + uint64(divisor)
			rules[getByteRateKey(sessionID)] = Rule{Version: version, ByteRateDivisor: int(divisor), ExpiresAt: now.Add(divisorRetention).Unix()}
		}
	}
}
