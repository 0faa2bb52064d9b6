# N7: after `stream end`, the next broadcast was discarded

**Found by** independent testers, which are models.

**Symptom.** A broadcast was ended by command, and its encoder and publisher were stopped. The next encoder started 3 s before the publisher. Its uploads got 200, nothing was
published, and `problems` was empty. A pull did the same.

**Cause.** The end was a flag of the publisher, which named neither the broadcast nor the encoder. It applied to every run whose first playlist had several entries.

**Fix.** One rule, in `sequencer/ending.go`, covers N7 to N12 and N40. The stream's records are the authority on an end.

- An end record says whether the encoder announced it (`automatic_end`). Such an end discards nothing.
- An operator's end discards the media of runs that started before it, on any publisher, and only while it is the newest record. Each grant decides that anew. Between
  grants, the origins' inventories show when the stream has continued. The first discarded segment of a run is reported.
- An encoder's end is published by the last writer, once no other encoder supplies the stream. Every end stays due until an origin holds it in each rendition.

After a restart of the publisher, an HLS encoder counts as the ended one only if its numbers date it before the snapshot and have advanced with the clock since. A publisher without a
snapshot dates the encoder by its numbers alone. An ended encoder that returns from a silence with a discontinuity has restarted, and `stream takeover` exempts any encoder.

**Rejected by reading.** Ended publishers could keep claiming in order to see the heads, but two of them would then exchange the epoch every 2 s.

**Cost and limits.** In doubt the stream starts again: after a new RTMP, SRT or fMP4 connection, and if an ended HLS encoder stood still, or has numbers from a clock, during a
long outage of its publisher. A publisher with an empty directory that misses the start of an encoder whose numbers do not begin at 0 overestimates its age, and may discard its media, with a report.
Records and the origins' answers to reports each have one new optional field. An end from an earlier release lacks it and counts as an operator's, as it did in that release.

**Tests.** `TestEncoderThatStartsBeforeItsPublisherFollowsAnOperatorsEnd` and `TestEncoderThatAppendsToItsPlaylistFollowsAnOperatorsEnd` in `internal/ingest/hlspush`.
