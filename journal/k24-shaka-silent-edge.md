# K24: default Shaka Player froze after a second crash, and freezes on a lost machine without a neighbor

**Found by** the project's own player tests ([silent-edge](silent-edge.md), [stalled-request](stalled-request.md)). The source is that of Shaka Player 5.3.8.

## A second crash within 60 s: fixed

**Cause.** After an error, `ContentSteeringManager.banLocation` excludes the host name for 60 s. `getLocations` then returns any other listed pathway, even a failed one. Only if none is left does it return to the default pathway.

**Fix.** While a session's other edge is down, the steering manifest of a script omits it. On the home edge that leads Shaka Player to the default pathway. The backup also lists a clone
with a dot after its host name, which the ban does not match. With three crashes in turn, 22 s apart, the worst delivery delay of the three default players was 1.5 s.

**Rejected.** A clone on a third edge's host. A clone cannot change the port, and the session would need a third edge for steering.

**Limit.** A backup whose `url` has an IP address gets no such clone.

**Tests.** `TestSteeringOfAScriptListsNoFailedEdge` in `internal/delivery`, and `TestDefaultPlayersSurviveCrashesOfTheirEdgesInTurn` in `test/players` (long mode).

## A silent edge: no answer of a server avoids it

The player froze for 7.1 s in the test. Its reload is in progress at the silent edge, and only these can end it:

| Event | Source | Why it does not help |
|---|---|---|
| A timeout | `Backoff.defaultRetryParameters`: 10 s for the header, 5 s between bytes, and then 0.5 to 1.5 s until the retry | Only the page can set them. Even a response that had already begun would take over 5.5 s, and the segment comes after that |
| The next reload | `HlsParser.onUpdate_` sets its timer only after `update` has returned | It waits for the present one |
| A steering response | `ContentSteeringManager.processManifest_` only stores the priority and the clones | It aborts nothing and raises no event |
| A switch of variant | It follows a completed download or an error | The player has no listed segment left to download |
| A reset of the connection | | That is what the [neighbor](address-takeover.md) sends |

A start 13 s behind the live edge would hide the freeze, but the newest segment would still be over 6 s late, and every viewer would pay that latency.

**Test.** `TestDefaultShakaLeavesASilentEdgeInTime` in `test/players`, expected to fail.
