# K11: a file that changed while the publisher was down was served stale

**Found by** the project's [own analysis](restored-resources.md). An independent tester, which is a model, reproduced it for an initialization section.

**Symptom.** The encoder replaces a key or an initialization section under the same name, the upload fails because the publisher is down, and it is not repeated. Later segments get the stored file, without a report.

**Cause.** The publisher trusts a stored file if the encoder process is older than it.

**Fix for AES-128 keys.** A restored key must give each segment valid padding. Otherwise the segment is withheld, and `problems` names the key. A wrong key passes for 1 segment in 256, so after
a failure only a padding of at least two bytes clears the key. The first segment after the restart can still pass with that probability.

**Still open** for initialization sections and SAMPLE-AES keys. The publisher receives the same requests whether or not the file was replaced, and an opaque segment does not identify its section.
Withholding after every restart would stop every fMP4 stream until its encoder restarts, so that was not built.

**Cost.** One AES block for each segment with a restored key.

**Tests.** `TestRestoredKeyIsUsedOnlyIfItDecryptsTheSegment`, and the expected failure `TestSectionThatIsReplacedDuringAnOutageIsNotServedStale`, in `internal/ingest/hlspush`.
