# N69: an fMP4 broadcast of over 46 minutes never ended

**Found by** independent testers, which are models.

**Symptom.** ffmpeg's trailing `mfra` box exceeded 1 MiB, so the upload was refused and no `EXT-X-ENDLIST` followed.

**Cause.** Every box was read into memory, and therefore limited.

**Fix.** Unused boxes are discarded as they arrive. The limit remains for a type that is not text, so that garbage still closes the connection at once. There is no cost.

**Test.** `TestUnusedBoxOfAnySizeIsSkipped` in `internal/ingest/cmaf`.
