# N16: joins got the previous, ended broadcast while the next one was live

**Found by** an independent tester, which is a model.

| Symptom | Cause | Fix |
|---|---|---|
| The first broadcast's audio had more segments than its video. All joins of the second got the old ladder | The newest record was chosen by comparing the MSNs of different renditions | Records are ordered by epoch, discontinuity sequence number and ingest time |
| A rendition that started late, or never, in the second broadcast was offered with its old, ended playlist | Any playlist counted as available | A rendition that ended before the present broadcast, or whose next record a parent announces, counts as missing |
| The first joins on an idle edge got the old ladder if the second broadcast had other rendition names | The kept, ended rendition needs no fetch, so it was listed before the edge had any record of the new ladder | A relay neither lists nor announces an ended rendition until it has the head of every rendition that its parents offer |

Ordering by ingest time alone was rejected, because a publisher's clock can be set back between two broadcasts. Withholding the rendition only on the edge is not enough either:
an idle parent would announce the ended rendition before the live one, and the edge would take that for the whole stream.

**Cost.** A cold relay lists an ended stream only when its slowest head has arrived.

**Tests.** `TestJoinGetsTheLadderOfTheNextBroadcast`, `TestJoinOmitsTheEndedPlaylistsOfThePreviousBroadcast` and `TestJoinWaitsForAnAnnouncedNextBroadcast` in `internal/delivery`;
`TestEndedRenditionIsWithheldUntilEveryOfferedHeadIsHeld` in `internal/upstream`.
