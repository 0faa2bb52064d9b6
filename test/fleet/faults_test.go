package fleet

import "time"

// drawEdges returns a random share of the edges, and at least one.
func (f *fleet) drawEdges(share float64) (edges []*edge) {
	for _, index := range f.random.Perm(len(f.edges))[:max(int(share*float64(len(f.edges))+0.5), 1)] {
		edges = append(edges, f.edges[index])
	}
	return edges
}

func (f *fleet) drawDuration(maxDuration time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(maxDuration)))
}

// slowDown takes lostShare of the CPU of edges, from the given time for duration.
func (f *fleet) slowDown(edges []*edge, lostShare float64, from, duration time.Duration) {
	for _, e := range edges {
		f.schedule(from, func() { e.speed = 1 - lostShare })
		f.schedule(from+duration, func() { e.speed = 1 })
	}
}

// slowDownInBursts keeps about edgeShare of the edges at half of their CPU. Each burst lasts 1 to 8 s, on a random edge.
func (f *fleet) slowDownInBursts(edgeShare float64, from, until time.Duration) {
	for range f.drawEdges(edgeShare) {
		for at := from + f.drawDuration(time.Second); at < until; {
			duration := min(time.Second+f.drawDuration(7*time.Second), until-at)
			f.slowDown(f.drawEdges(0), 0.5, at, duration)
			at += duration
		}
	}
}

// crash ends the processes of edges within 1 s of the given time. Each starts again, empty, after downTime.
func (f *fleet) crash(edges []*edge, at, downTime time.Duration) {
	for _, e := range edges {
		crashAt := at + f.drawDuration(time.Second)
		f.schedule(crashAt, e.endProcess)
		f.schedule(crashAt+downTime, func() { e.endProcess(); e.startProcess() })
	}
}

// drain makes edges move their viewers from the given time, and restarts them after redirectPeriod.
func (f *fleet) drain(edges []*edge, at time.Duration) {
	const redirectPeriod = 8 * time.Second
	for _, e := range edges {
		f.schedule(at, func() {
			e.isDraining = true
			for _, v := range e.waiters { // A drain ends every wait.
				v.awaitsMedia, v.deadline = false, f.now
			}
		})
	}
	f.crash(edges, at+redirectPeriod, time.Second)
}

// resetConnections closes all connections of edges at the given time.
func (f *fleet) resetConnections(edges []*edge, at time.Duration) {
	for _, e := range edges {
		f.schedule(at, e.resetConnections)
	}
}

// stopReports hangs both origins, so that the edges keep their last figures of the other zones. The media continues.
func (f *fleet) stopReports(from, duration time.Duration) {
	for _, origin := range f.origins {
		f.schedule(from, func() { f.tree.Hang(origin) })
		f.schedule(from+duration, func() { f.tree.Resume(origin) })
	}
}
