# N22: one 503 stranded every viewer of a pull whose playlist names hold a session ID

**Found by** independent testers, which are models.

**Symptom.** The origin named its playlists `chunklist_w1001_b800000.m3u8`, with a new ID in each multivariant playlist. After one 503, viewers got 0 segments and 43 gaps in 20 s.

**Cause.** The failure made the puller fetch the multivariant playlist again, and the file name was the rendition's identity.

**Fix.** The `ladder` of [N21](n21-pull-omitted-variant.md) recognizes the playlists by their attributes. That alone leaves two faults of the same kind:

- A restarted publisher or a standby would choose other names. The first join therefore fetches the source twice, and drops the words that differ: `chunklist_b800000`.
- The segments' names change too, which looked like an encoder restart and repeated three segments. After a change of URL, equal dates or bytes now show that the stream continues,
  and a listed segment keeps its local path.

A playlist that is relayed only as parts, has no dates and renames its segments in a new session still gets a discontinuity, because there is nothing to compare.

**Cost.** One more request at the start, and one segment after a change of session.

**Test.** `TestSessionIDInNamesChangesNoRendition` in `internal/ingest/hlspull`, on virtual time.
