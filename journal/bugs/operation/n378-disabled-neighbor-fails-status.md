# N378: `status --check` failed for good after an edge with a neighbor was disabled and stopped

**Found by** an independent tester, which is a model. It is a regression of the fix of [N341](n341-upgrade-of-neighbors.md).

**Symptom.** The neighbor took over the address after 30 s, as designed, and was critical from then on.

**Cause.** The new condition did not consider that the address's owner may be disabled.

**Fix.** A disabled edge's address may be on either machine. It has no cost, and there was no failed attempt.

**Test.** `TestAddressOfADisabledEdgeMayStayWithItsNeighbor` in `internal/status`. The tester's reproduction passes.
