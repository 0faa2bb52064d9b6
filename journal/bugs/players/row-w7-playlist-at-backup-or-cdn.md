# W7: a playlist could end earlier at the backup edge or the CDN

**Result: fixed.** The backup edge has waited for the live edge since the fix for [K5](k5-playlist-moves-back.md). The redirect to the CDN remained: a polling player could get a cached playlist that was up to a second older than its last one.

**Fix.** That redirect now carries `segrelay-listed`, like one to an edge. The cache has no older response under that URL, and the edge holds its request until it lists as much.
A player that remembers the redirect would keep a cache key of its own, so ten segments later a cacheable redirect leads to the plain URL.

**Rejected.** `_HLS_msn` would need no new key, but its response is cached for six target durations, in which a player that keeps the URL would stall.

**Cost.** While viewers overflow, a cache fetches up to ten more playlists a second for each rendition.

**Limit.** A CDN whose own servers hold copies of different ages can still give a polling player an older one. No origin can prevent that.

**Test.** `TestPlaylistDoesNotMoveBackAtTheCDN` in `internal/delivery`.
