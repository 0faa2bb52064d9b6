package admission

import "time"

const (
	// A contention lasts for contentionPeriod at a time. It continues if minEqualizedShare of the fast lines ran at the common rate.
	contentionPeriod  = 10 * time.Second
	minEqualizedShare = 0.8
	// Otherwise the lines are slow by themselves, and the demand may grow by refutedGrowthRatio before the next contention.
	refutedGrowthRatio = 1.2
	// A proven rate that has changed by less than provenRateMargin counts as the same.
	provenRateMargin = 1.1
)

// Downloads describes the latest downloads of the viewers behind a nearby peer, as far as their requests show when those ended.
type Downloads struct {
	// AreLong is true if much of the demand needs over half of a segment's duration for it, and AreSlowed
	// if it does so on lines that have been twice as fast. Both precede Audience.IsFallingBehind.
	AreLong, AreSlowed bool
	// FastRate is the demand on lines that have been much faster than the present mean. EqualizedRate of it is now near that mean.
	FastRate, EqualizedRate float64
}

// contention decides whether the proven rate is the capacity of a path that the viewers share.
type contention struct {
	// holdDuration is positive while it is.
	holdDuration time.Duration
	// The proven rate has stayed near plateauRate since the demand was plateauDemandRate.
	plateauRate, plateauDemandRate float64
	// refutedDemandRate is the least demand since a contention was refuted.
	refutedDemandRate float64
	// period sums the Downloads of the present contentionPeriod.
	period Downloads
}

// addSample takes a tick of length elapsed.
func (c *contention) addSample(downloads Downloads, provenRate, demandRate float64, elapsed time.Duration) {
	if provenRate > provenRateMargin*c.plateauRate || provenRateMargin*provenRate < c.plateauRate {
		c.plateauRate, c.plateauDemandRate = provenRate, demandRate
	}
	if c.refutedDemandRate = min(c.refutedDemandRate, demandRate); c.holdDuration <= 0 {
		// Long downloads overlap, so their sum would grow with the audience if each had its own bottleneck.
		isSuspected := downloads.AreSlowed || downloads.AreLong && demandRate > plateauRatio*c.plateauDemandRate
		if isSuspected && demandRate > refutedGrowthRatio*c.refutedDemandRate {
			c.holdDuration = contentionPeriod
		}
		return
	}
	p := &c.period
	p.AreLong, p.FastRate, p.EqualizedRate = p.AreLong || downloads.AreLong || downloads.AreSlowed, p.FastRate+downloads.FastRate, p.EqualizedRate+downloads.EqualizedRate
	if c.holdDuration -= elapsed; c.holdDuration > 0 {
		return
	}
	if p.AreLong && p.EqualizedRate > minEqualizedShare*p.FastRate {
		c.holdDuration = contentionPeriod
	} else if p.AreLong {
		c.refutedDemandRate = demandRate
	}
	c.period = Downloads{}
}
