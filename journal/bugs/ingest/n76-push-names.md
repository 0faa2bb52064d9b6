# N76: a name in a longer query, or a segment that two playlists list, was not published

**Found by** an independent tester, which is a model.

**Symptom.** An encoder uploaded to `upload?cid=KEY&copy=0&file=NAME` and listed the bare name. Another listed each segment in an archive playlist before the live one.
In both cases every segment was reported as not uploaded.

**Cause.** A query with several parameters was only a digest in the upload's path. Pairing consumed a file for all playlists.

**Fix.** Such an upload is renamed when a playlist lists its bare name, so paths in stored snapshots stay valid. Each playlist of a run may pair a file once, if it lists the file at the time
at which a live encoder would. The archive playlist is published as a rendition that no join offers.

**Cost.** None measured.

**Tests.** `TestNameInAQueryWithOtherParametersIsPublished` in `internal/publisher`, and `TestSegmentThatTwoPlaylistsListReachesBoth` in `internal/ingest/hlspush`.
