# N303: Shaka Player failed on a `parts.m3u8` without parts

**Found by** an independent tester, which is a model.

**Symptoms.** In a low-latency stream, selecting subtitles without parts failed with error 4023. After a takeover by an encoder without parts, every reload failed that way once the last part had left the window. ea79850 fails in both cases too.

**Cause.** Such a playlist had no `PART-HOLD-BACK`. Once Shaka Player has seen `EXT-X-PART-INF` in any playlist, it requires that attribute in every `EXT-X-SERVER-CONTROL`.

**Fix.** `parts.m3u8` always has it. Without parts it equals the hold-back of whole segments. Subtitles repeat the variants' value, because Shaka Player takes its latency from the playlist that it has parsed last.

**Result.** Both reproductions pass. After the takeover, Shaka Player froze twice for 3.2 s and played on.

**Test.** `TestPartPlaylistWithoutPartsHasAPartHoldBack` in `internal/delivery`.
