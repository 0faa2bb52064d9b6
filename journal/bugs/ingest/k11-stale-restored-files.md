# K11: a file that changed while the publisher was down was served stale

**Found by** the project's [own analysis](../../design/ingest/restored-resources.md). An independent tester, which is a model, reproduced it for an initialization section.

**Symptom.** The encoder replaces a key or an initialization section under the same name, the upload fails because the publisher is down, and it is not repeated. Later segments get the stored file, without a report.

**Cause.** The publisher trusts a stored file if the encoder process is older than it.

**Fix for AES-128 keys.** A restored key must give each segment valid padding. Otherwise the segment is withheld, and `problems` names the key. A wrong key passes for 1 segment in 256, so a padding
of one byte counts only after a longer one, or if the first block decrypts to a known container. The first segment after the restart can still pass in about 1 case of 65,000.

**Fix for sections.** The snapshot has each playlist's discontinuity sequence and fMP4 fragment number. A restored section is discarded if the fragment numbers have fallen, which shows another muxer.
Without fragment numbers, it is discarded if the playlist has a discontinuity that the publisher missed. The segments are then withheld, and `problems` names the file.

**Failed attempt.** Withholding whenever a segment was missed and no fragment numbers vouch for the section made the expected failures pass. It also failed seven tests, among them
`TestPublisherRestartUnderARunningEncoder`: every stream of opaque segments then stopped at a restart of the publisher, until its encoder restarted.

**Still open, and no fix is possible:** a section or SAMPLE-AES key that is replaced with no discontinuity and no new muxer. Take two encoders that send the same segments and playlists, of which one also sends
a new section while the publisher is down. The restarted publisher has the same disk and receives the same requests from both. The promise that sections survive a restart requires it to publish one's segments, so it publishes
the other's. Such a replacement also breaks players that fetch from the encoder's own server, since they load a section once for each URI. The socket unit avoids the case, because the upload waits.

The doubt can be reported. After a crash in which it missed segments, the publisher names each restored section that no fragment numbers vouch for, and each restored key other than AES-128. After a clean stop
it does not: `TestUnequalRenditionsSurviveAFault` requires such a restart to report nothing, and that was left as it is.

**Cost.** One AES block for each segment with a restored key. An encoder with sections and no readable fragment numbers must resend its section if it had a discontinuity during the outage.
Each anchor in the snapshot has two new optional fields. A publisher of ea79850 was upgraded under a running ffmpeg with fMP4 and then restarted again, and the stream continued both times.

**Tests.** `TestRestoredKeyIsUsedOnlyIfItDecryptsTheSegment`, `TestOneByteOfPaddingDoesNotConfirmARestoredKey`, `TestRestoredSectionNeedsTheSameMuxerOrNoDiscontinuity`, and the expected failure `TestSectionThatIsReplacedDuringAnOutageIsNotServedStale`, in `internal/ingest/hlspush`.
