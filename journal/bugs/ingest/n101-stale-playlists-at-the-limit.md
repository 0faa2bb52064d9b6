# N101: an encoder with 32 renditions that restarted in a new directory was refused for good

**Found by** an independent tester, which is a model.

**Symptom.** Every media playlist of the new process got 400 for the limit of 32. With 31 renditions, 30 uploads were refused before the stream continued.

**Cause.** The dead process's playlists counted towards the limit, and only an admitted successor removed them.

**Fix.** At the limit, silent playlists are removed. A playlist that may replace another, by its name or by the multivariant playlist, is admitted beside it, up to twice the limit.

**Cost.** An encoder that uses each name in two directories can exceed the limit of 32.

**Test.** `TestEncoderAtTheRenditionLimitRestartsInANewDirectory` in `internal/ingest/hlspush`.
