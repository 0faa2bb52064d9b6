# Sessions that did not return to their zone

> A return that met a failing edge is repeated, and all playlists return together. Both causes were in the subtitles of the session.

**Problem.** The promise check missed `returns-to-zone` in [seeds 12000, 13001 and 13008](../testing/promise-full-load.md). On `d6e277a`, with 200 viewers on a virtual machine with 6 cores,
seed 12000 missed it again in 24 of 14,573 checks, and 13008 in 6 of 16,889. We traced the three sessions that the logs name. Seed 13001 did not run again.

In each, the video never got a redirect. The cause was in the subtitles of the same session, which the history lists as another client.

| Seed | Cause | Change |
|---|---|---|
| 12000 | The subtitles were redirected to an edge that had been cut off for 1.4 s, got its 503, and came back at once. That looked like a player that forgets redirects, and disabled the session's returns for good | That conclusion is dropped when the target is reported down |
| 13008 | A lagging edge had forwarded the session, so the video's `Via` named that edge. The subtitles returned to it. The video's `Via` then looked like a loop and ended the return, and each further attempt doubled the delay | All playlists of an optional move start a new `Via`, as the first one did. Each is redirected only once, so they cannot loop |

Each change has a unit test that fails without it.

**Wrong guesses.** We first suspected the 30 s for which an edge calls itself slow, because the six violations ended 30 s after the fault. Other sessions had returned to that edge 6 s after it.
We also suspected that the checker and the token disagreed about the home zone, and they did not.

**Not built:** no permanent state, and only the doubling delay. It is simpler, but every player that forgets redirects would pay for another handshake after 6, 12, 24 s and so on.
