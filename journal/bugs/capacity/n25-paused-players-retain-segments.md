# N25: paused players kept evicted segments in memory

**Found by** an independent tester, a model. Viewers paused at different times and kept reloading their playlists. The edge grew at the
stream's byte rate, to 2.7 GB after 30 minutes, while its cache held 87 MB.

**Cause.** A session stored the `*Media` of its last admitted request and of its last segment. Both pointed into larger objects: the prepared
window with its 30 segments, and the prepared segment with its body. A paused session lives on and never replaces them.

**Fix.** A session stores `Media` by value, so no caller can make it retain anything. Its other pointers refer to small objects of their own.

**Cost.** About 230 bytes for each session.

**Test.** `TestSessionRetainsNoPointerToMedia` in `internal/session`.
