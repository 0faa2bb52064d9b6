package admission

import (
	"math"
	"sync/atomic"
)

// Demand is what one viewer needs each second.
type Demand struct {
	ByteRate, RequestRate float64
}

func (d Demand) add(other Demand) Demand {
	return Demand{d.ByteRate + other.ByteRate, d.RequestRate + other.RequestRate}
}

func (d Demand) multiply(factor float64) Demand {
	return Demand{factor * d.ByteRate, factor * d.RequestRate}
}

// Subtract returns d less other.
func (d Demand) Subtract(other Demand) Demand {
	return Demand{d.ByteRate - other.ByteRate, d.RequestRate - other.RequestRate}
}

// computeWork returns the CPU's work for d in bytes, a unit that does not depend on the node.
func (d Demand) computeWork() float64 { return d.ByteRate + requestCostBytes*d.RequestRate }

// Claim is one session's share of a node's capacity.
type Claim struct {
	Demand Demand
	// IsJoining is true until the session requests a rendition. Demand is then that of the stream's highest one.
	IsJoining bool
	// ReclaimableRate is the part of Demand.ByteRate that the session gives up if arriving viewers need it. See IsReserveExceeded.
	ReclaimableRate float64
	// ExcessRate is what a step down to the lowest rendition would save. Only AdmitLowest relies on it.
	ExcessRate float64
}

// meanJoinShare of the highest rendition's rate is what a join is expected to choose.
const meanJoinShare = 0.6

// Load is the sum of the claims. Watching includes the demand of clients without a reservation.
type Load struct {
	Count             int
	Joining, Watching Demand
	// ReclaimableRate sums Claim.ReclaimableRate.
	ReclaimableRate float64
}

func (l Load) sumDemand() Demand { return l.Joining.add(l.Watching) }

// sumExpectedDemand is the likely sum once the joins have chosen their renditions.
func (l Load) sumExpectedDemand() Demand {
	return l.Watching.add(Demand{meanJoinShare * l.Joining.ByteRate, l.Joining.RequestRate})
}

// isSurging reports whether the joins of the latest round trip add a tenth to the demand.
func (l Load) isSurging() bool { return 10*l.Joining.ByteRate > l.Watching.ByteRate }

// reservations holds the totals for concurrent use.
type reservations struct {
	count             atomic.Int64
	joining, watching atomicDemand
	// fixed is the argument of SetFixedDemand, and redirected holds Audience.RedirectRate.
	fixed, redirected atomicDemand
	// reclaimableUnits sums Claim.ReclaimableRate, and excessUnits Claim.ExcessRate.
	reclaimableUnits, excessUnits atomic.Int64
}

// replaceClaim removes previous and adds claim, either of which may be nil, and returns a Load that includes the change.
func (r *reservations) replaceClaim(previous, claim *Claim) Load {
	var countChange int64
	var joining, watching demandUnits
	addClaim := func(changed *Claim, sign int64) {
		switch {
		case changed == nil:
			return
		case changed.IsJoining:
			joining.addDemand(changed.Demand, sign)
		default:
			watching.addDemand(changed.Demand, sign)
		}
		countChange += sign
		if changed.ExcessRate > 0 {
			r.excessUnits.Add(sign * int64(changed.ExcessRate*unitsPerOne))
		}
		if changed.ReclaimableRate > 0 {
			r.reclaimableUnits.Add(sign * int64(changed.ReclaimableRate*unitsPerOne))
		}
	}
	addClaim(previous, -1)
	addClaim(claim, 1)
	return r.buildLoad(r.count.Add(countChange), r.joining.add(joining), r.watching.add(watching))
}

func (r *reservations) load() Load {
	return r.buildLoad(r.count.Load(), r.joining.load(), r.watching.load())
}

func (r *reservations) buildLoad(count int64, joining, watching Demand) Load {
	return Load{int(count), joining, watching.add(r.fixed.load()).add(r.redirected.load()), float64(r.reclaimableUnits.Load()) / unitsPerOne}
}

// unitsPerOne is the resolution of the totals. They are integers, so that a removal cancels its addition exactly.
const unitsPerOne = 1024

type demandUnits struct{ byteRate, requestRate int64 }

func (u *demandUnits) addDemand(demand Demand, sign int64) {
	u.byteRate += sign * int64(math.Round(demand.ByteRate*unitsPerOne))
	u.requestRate += sign * int64(math.Round(demand.RequestRate*unitsPerOne))
}

type atomicDemand struct{ byteRate, requestRate atomic.Int64 }

// add returns the sum after the change.
func (d *atomicDemand) add(change demandUnits) Demand {
	return Demand{float64(d.byteRate.Add(change.byteRate)) / unitsPerOne, float64(d.requestRate.Add(change.requestRate)) / unitsPerOne}
}

func (d *atomicDemand) load() Demand {
	return Demand{float64(d.byteRate.Load()) / unitsPerOne, float64(d.requestRate.Load()) / unitsPerOne}
}

func (d *atomicDemand) store(demand Demand) {
	d.byteRate.Store(int64(demand.ByteRate * unitsPerOne))
	d.requestRate.Store(int64(demand.RequestRate * unitsPerOne))
}
