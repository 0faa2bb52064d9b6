# N53: nobody kept a reserve for a larger edge that is alone in its zone

**Found by** an independent tester, a model. The only edge of one zone had `max_viewers: 40`, and two edges of another had 10 each. All were full and the first was killed. 20 of its viewers got `503 reserve-full`.

**Cause.** The lone edge counted on its nearest edges, but those computed their reserve from their own zone alone.

**Fix.** An edge also covers each lone edge to which it is among the nearest.

**Cost.** With a measured capacity, such edges admit fewer joins. With configured limits they must be able to carry the larger reserve above them.

**Test.** `TestReservesOfTheOtherEdgesCoverEveryEdge` in `internal/routing`, a property test over zones and sizes.
