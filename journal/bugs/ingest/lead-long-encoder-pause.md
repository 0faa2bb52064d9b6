# Lead: an encoder that pauses for 630 s gets gaps

An independent tester, which is a model, saw four gaps after such a pause, although nothing was lost.

**Reproduced** on virtual time, where the second rendition repeated four old segments. A playlist is forgotten when it has listed nothing for 6 minutes while another has.
The first listing after the pause therefore removed all other playlists, whose next listings then looked new.

**Fix.** The timeout starts again after a pause of the whole encoder. `TestLongPauseOfTheEncoderKeepsEveryRendition` in `internal/ingest/hlspush` covers it.
