# W22: a URI that one node has listed can get an error from another

**Result: the cases of a healthy node or an ordinary player are fixed, and the rest is unavoidable.** This is a review of the code and its tests; nothing new was run.

| Answer | Result |
|---|---|
| A gap is listed | `EXT-X-GAP` declares that there is no segment. Omitting the entry would change the numbers of the variants |
| 404 or 400 from a healthy edge that is loading or catching up | [Fixed](n42-lagging-edge-answers-404.md): it fetches the file and holds the request |
| 404 for the open segment's key or initialization section | [Fixed](n19-resource-of-open-segment.md) |
| 503 for a held request while all parents are briefly late | [Fixed](k22-held-hint-gets-503.md) |
| 503 after 3 s from a node that cannot get the segment | That node has failed, and the error sends the player to its other edge. To promise delivery by the whole tier, no edge could list a segment before all 900 hold it, and one failed edge would stop the stream |
| 429 for one player that rewinds | [Fixed](n59-rewind-gets-429.md): a client with one request in flight is delayed and not refused |
| 429 for clients that share one session | It is the purpose of the byte rate |
