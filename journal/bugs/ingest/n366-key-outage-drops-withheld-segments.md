# N366: an outage of the key server lost all but the last four withheld segments

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N328](n328-pull-keeps-rotated-key.md).

**Symptom.** An AES-128 key rotated under one name while its requests failed for 8 s. The older segments of that time were lost, although the key that then arrived decrypted them.

**Cause.** The pull withheld such segments in `failedFiles`, which keeps four. Before, hlspush had kept them all.

**Fix.** Once it has uploaded two decrypted segments, the pull leaves the check to hlspush again, which needs that many. It withholds a segment itself only before that, or if the segment has a second key format, with which hlspush verifies no key.

**Cost.** In those two cases the limit of four remains, and the loss is reported. A segment whose key never arrives stops its rendition until hlspush's timeout again, which was 5 s with segments of 1 s.

**Test.** `TestOutageOfTheKeyServerLosesNoSegment` in `internal/ingest/hlspull`. The reproduction passes on real processes.
