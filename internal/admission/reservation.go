package admission

import (
	"math"
	"sync/atomic"
)

// requestCostBytes is the number of bytes whose sending costs as much CPU as one request. Its error matters only until
// the mix of bytes and requests has been measured. Too high a value would overfill an edge under a still picture.
const requestCostBytes = 32 << 10

// Demand is what one viewer needs each second.
type Demand struct {
	ByteRate, RequestRate float64
}

func (d Demand) add(other Demand) Demand {
	return Demand{d.ByteRate + other.ByteRate, d.RequestRate + other.RequestRate}
}

// Subtract returns d less other.
func (d Demand) Subtract(other Demand) Demand {
	return Demand{d.ByteRate - other.ByteRate, d.RequestRate - other.RequestRate}
}

// computeWork returns the CPU's work for d, in bytes.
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

// totals is the sum of the claims. watching includes the fixed demand.
type totals struct {
	count             int
	joining, watching Demand
}

func (t totals) sumDemand() Demand { return t.joining.add(t.watching) }

// sumExpectedDemand is the likely sum once the joins have chosen their renditions.
func (t totals) sumExpectedDemand() Demand {
	return t.watching.add(Demand{meanJoinShare * t.joining.ByteRate, t.joining.RequestRate})
}

// isSurging reports whether the joins of the latest round trip add a tenth to the demand.
func (t totals) isSurging() bool { return 10*t.joining.ByteRate > t.watching.ByteRate }

// reservations holds the totals for concurrent use.
type reservations struct {
	count                    atomic.Int64
	joining, watching, fixed atomicDemand
	// reclaimableUnits sums Claim.ReclaimableRate, and excessUnits Claim.ExcessRate.
	reclaimableUnits, excessUnits atomic.Int64
}

// replaceClaim removes previous and adds claim, either of which may be nil, and returns totals that include the change.
func (r *reservations) replaceClaim(previous, claim *Claim) totals {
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
	return totals{int(r.count.Add(countChange)), r.joining.add(joining), r.watching.add(watching).add(r.fixed.load())}
}

func (r *reservations) load() totals {
	return totals{int(r.count.Load()), r.joining.load(), r.watching.load().add(r.fixed.load())}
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
