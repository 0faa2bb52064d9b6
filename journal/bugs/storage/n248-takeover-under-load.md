# N248: under load, a takeover repeated more than a segment, or omitted media

**Found by** an independent tester (a model) as a lead, and then reproduced with real processes.

**Symptom.** Both publishers and origins were paused at random for up to 1.4 s at a time, and the writer was killed. With pushed parts and 1 s segments, 10 of 54 takeovers repeated 1.1 to 1.4 s. On saturated cores, some omitted up to 0.7 s.

**Cause of the repetition.** The standby continues at the media that had reached it when the writer's last part arrived. It [corrected](n96-late-encoder.md) that for a late writer, but not for its own lateness.

**Fix.** If its own media was punctual before and after that moment, the standby uses that timeline, less 0.1 s. One side alone would take a pause of the source, or a burst, for lateness.
The writer's arrival times now come from the origin that has its newest segment, and not from the last grant, which may lack them. Of about 200 further takeovers, one repeated more than 1.1 s.

At first that applied to RTMP, SRT and fMP4 too. A muxer's usual batches then looked like lateness, the standby started up to 0.5 s late, and `TestStandbyConnectionTakesOver` failed in 3 of 20 runs, against none without the rule. It now applies only to HLS.

**Cost.** The two kinds of lateness can no longer cancel each other by chance. Three of those takeovers omitted 0.12, 0.39 and 0.48 s. The first is within the tolerance for jitter, and the others were not traced.

**A paused standby.** A standby that resumed from a pause of under 2.5 s took over before it had read the uploads in its sockets. After a pause of over 0.5 s, the standby of an HLS encoder now reads them for 200 ms first.
With real processes, a pause of 2.3 s repeated two segments in 6 of 6 streams before, and one in 12 of 12 with the fix. It delays such a takeover by 200 ms.

**Still open.**

| Case | Why |
|---|---|
| The standby gets uploads that the writer has published only after its grant, because its encoder is late or it is starved without a pause | Late media and a hole in the standby's input look the same. Dropping by an extrapolated time would turn that hole into an omission, so it was not tried |
| The writer was late throughout the standby's backlog, which was at most 4 s long in the traced omissions. Those were up to 1.8 s, on saturated cores and with the fix | Earlier arrivals of the writer do not tell its own lateness from a pause of the common source. Assuming lateness would repeat every such pause. That was not tried |

**Tests.** `TestTakeoverContinuesAfterTheLastMediaOfALateEncoder`, and the expected failures `TestTakeoverRepeatsNoUploadThatTheStandbyHadYetToRead` and `TestTakeoverOmitsNothingOfAWriterThatWasLateThroughoutTheBacklog`,
in `internal/publisher/sequencer`; a test of the wait after a pause, deleted with that wait, in `internal/publisher`; `TestGrantHasTheArrivalsOfTheOriginWithTheNewestHead` in `internal/replication/writer`.

**Fixed** by [one time axis](../../design/storage/one-time-axis.md), which replaces the rules above. Both expected failures are plain tests. The first supplied its "unread" uploads in real time, which is a hole in the input or a late encoder and not a full socket.
It now supplies them at once. The other reading has `TestTakeoverOmitsNothingOfAStandbyThatResumesInRealTime`: that standby repeats media, because waiting would stall the viewers.
