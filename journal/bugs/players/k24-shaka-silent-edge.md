# K24: default Shaka Player froze after a second crash, and freezes on a lost machine without a neighbor

**Found by** the project's own player tests ([silent-edge](../../design/players/silent-edge.md), [stalled-request](../../design/players/stalled-request.md)). The source is that of Shaka Player 5.3.8.

## A second crash within 60 s: fixed if the home edge fails first

**Cause.** After an error, `ContentSteeringManager.banLocation` excludes the host name for 60 s. `getLocations` then returns any other listed pathway, even a failed one. Only if none is left does it return to the default pathway.

**Fix.** While the backup is down, the home edge's steering manifest for a script omits it, which leads Shaka Player to the default pathway. With three crashes in turn, 22 s apart, the worst delivery delay of the three default players was 1.5 s.

**Open.** If the player has had an error at its backup while its home edge was allowed, and that edge then crashes and stays down, the default pathway is the failed one. Three of three players were still frozen after 12 s.
A restart of the home edge at that point did not help: five of five players, after a critical error 1002, were still frozen 45 s later (three) or 90 s later (two), when the ban had expired. The test therefore requires no recovery.

| Option | Result |
|---|---|
| A clone whose host name ends with a dot, which the ban does not match | Built, and never requested. The released build's compiler has renamed `ID` and `HOST` in `getLocations`, so it finds no clone at all. That also rules out a clone on a third edge |
| No `PATHWAY-ID`, so that the player tries all pathways | Rejected by reading. Every request would fail first and wait 1 s, and other players could start on the backup |
| List only the backup while it is in use, so that it is never banned | Rejected by reading. A viewer who alone cannot reach the backup would have no way back, which takes only one failure |

**Tests.** `TestSteeringOfAScriptListsNoFailedBackup` in `internal/delivery`, and `TestDefaultPlayersSurviveCrashesOfTheirEdgesInTurn` in `test/players` (long mode).
`TestDefaultShakaReturnsToABackupThatFailedBefore` shows the open case, and is expected to fail. It excuses a freeze only with error 1002 at the home edge and no playlist request at the backup.

## A silent edge: no answer of a server avoids it

The player froze for 7.1 s in the test. Its reload is in progress at the silent edge, and only these can end it:

| Event | Source | Why it does not help |
|---|---|---|
| A timeout | `Backoff.defaultRetryParameters`: 10 s for the header, 5 s between bytes, and then 0.5 to 1.5 s until the retry | Only the page can set them. Even a response that had already begun would take over 5.5 s, and the segment comes after that |
| The next reload | `HlsParser.onUpdate_` sets its timer only after `update` has returned | It waits for the present one |
| A steering response | `ContentSteeringManager.processManifest_` only stores the priority and the clones | It aborts nothing and raises no event |
| A switch of variant | It follows a completed download or an error | The player has no listed segment left to download |
| A reset of the connection | | That is what the [neighbor](../../design/players/address-takeover.md) sends |

A start 13 s behind the live edge would hide the freeze, but the newest segment would still be over 6 s late, and every viewer would pay that latency.

**Test.** `TestDefaultShakaLeavesASilentEdgeInTime` in `test/players`, expected to fail. It requires that the freeze exceeds the time until the player's last timeout by at most 2 s.

The bound was a fixed 12 s until `measurePlayback` was corrected. Seven runs then measured 10.1 s five times, 10.3 s and 12.1 s. In the last, the fault caught a segment request,
so the player sent its next reload to the silent edge 0.9 s later, and drew a retry delay of 1.4 s. The fixed bound had left out that reload.
