# N82: nothing warned that an MPEG-TS standby cannot follow an fMP4 writer

An independent tester (a model) ran an RTMP writer with a standby that pushed MPEG-TS. `status --check` passed. After the writer was killed, the MPEG-TS segments were listed under the old `EXT-X-MAP`.

**Cause.** HLS cannot cancel an `EXT-X-MAP`, and the publisher noticed the change of format only when it published a segment.

**Fix.** A publisher reports the audio and video renditions that its encoder sends without an initialization section. An origin keeps those that it lists with one, and `status` makes such a standby a critical problem.
The takeover itself is unchanged: pushed bytes are never converted, and new viewers can play once the fMP4 segments have left the playlist.

**Cost.** At most eight names per stream in each report.

**Tests.** `TestStandbyListsItsRenditionsWithoutMap` in `internal/publisher/sequencer`, `TestSourceKeepsOnlyTheRenditionsThatAreListedWithAMap` in `internal/origin`, and `TestStandbyWithoutMapIsCritical` in `internal/status`.
