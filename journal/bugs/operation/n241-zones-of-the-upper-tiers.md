# N241: a zone change that only the upper tiers had reloaded refused joins

**Found by** following a lead, with real processes. It was a regression of the fix of [N137](n137-dead-edge-of-a-changed-zone.md): ea79850 kept its last figures, and refused nobody in the same steps.

**Symptom.** Every zone of three edges with `max_viewers: 10` was renamed, and all nodes but the edges reloaded. 17 of 56 joins through `/join` at one edge got `503 no-edge`, while the other two were empty.
An edge with room of its own refused nobody, in six kinds of change.

**Cause.** The upper tiers summarized the edges by the zones of their own file, and declared the edges' zones down.

**Fix.** An edge also reports its zone's name, and a parent lists each edge in the zone that it reports. Edges with one file therefore see each other whichever file the upper tiers have.

**Cost.** The name in each edge's record. While two edges' files differ in an edge's zone, that edge still gets no redirects from the other.

**Test.** `TestEdgesWithOneFileSeeEachOtherWhateverZonesTheirParentHas` in `internal/node`.
