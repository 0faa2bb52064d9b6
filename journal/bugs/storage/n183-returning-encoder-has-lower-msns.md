# N183: an encoder that returned after one with other names got lower MSNs

**Found by** an independent tester, which is a model.

**Symptom.** An encoder with 2 s segments and separate audio was replaced for 10 s by one with other names and 1 s segments. When it returned, the audio's last MSN fell by 8, and the second encoder's viewers froze and then got 410.

**Cause.** A returning track was raised only to its siblings, which need equal durations, and a track with a new name took the stale one as its sibling. Edges had already redirected the viewers to the higher numbers.

**Fix.** When all tracks of one type leave the ladder together, the next run's tracks of that type start above their MSNs. A track that still has a playlist gets up to 64 gaps for that, and beyond them its MSN jumps.
The tester's scenario passed with the old and with new names, with a standby, and with 4 s segments.

**Cost.** A returning rendition lists those gaps before its new media. The format is unchanged, and the fix needs only a new publisher.

**Test.** `TestRenamedTracksContinueAboveThoseThatTheyReplace` in `internal/publisher/sequencer`.
