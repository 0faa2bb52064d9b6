# N160: the segrelay player stayed `ended` through a broadcast that lacked its rendition

**Found by** an independent tester, which is a model.

**Symptom.** An RTMP broadcast ended, and the next was pushed as HLS under other names, or had fewer variants. The player showed "The broadcast has ended." while new viewers played.

**Cause.** The player polls its last media playlist until `EXT-X-ENDLIST` disappears, because a join would count a session. An edge serves an ended playlist until its rendition expires.

**Fix.** The poll has the query `segrelay-latest=1`. An edge answers it with 410 if a later broadcast exists without that rendition, by the rule with which a join omits the rendition. The player then joins again.
Requests without the query still get the ended playlist, whose media a player may need. Both reproductions now reach `live`.

**Cost.** A site must replace its copy of the player's script. An edge of ea79850 ignores the query.

**Tests.** `TestPollForTheNextBroadcastEndsWhenThatLacksItsRendition` in `internal/delivery`, and `TestWatchPageJoinsANextBroadcastWithOtherRenditions` in `test/players`.
