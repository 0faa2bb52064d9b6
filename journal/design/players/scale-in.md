# A session outlives both of its edges

> Steering replaces a departed edge with a pathway clone, or with a pathway under a shared name for players that cannot use one. Default hls.js, Shaka Player and video.js freeze for at most 0.1 s through four drains; Shaka Player needs the name.

## Problem

A multivariant playlist names two edges and is never reloaded. Once both had drained, default hls.js and Shaka Player froze for good, although other edges were idle.
Shrinking from 900 to 20 edges would do that to 96% of the sessions. The steering server was one of the two, and a player repeats a failed steering request at the same URL forever.

## Candidates

`TestPlayersOutliveTheEdgesOfTheirJoin` drains four of five edges, singly or in pairs. These are the longest freezes in seconds, one run of each case. "Ends" is a freeze until the end of the test.

| Design | hls.js | Shaka Player | video.js | video.js, separate audio |
|---|---|---|---|---|
| Clones with another `HOST` | 0.1 | Ends | 0.1, after errors if it had not changed its pathway before | Ends |
| With aliases, and audio groups named after their pathways | 0.1 | Not affected | 0.1 | Ends |
| **With a third pathway under a shared name** | 0.1 | 0.1 | 0.1 | 0.1 |

In the last row, hls.js and video.js still use clones unless the audio is separate. With edges on one port, the repeated crashes and hangs of `TestPlayersSurviveRepeatedEdgeFailures` froze no player for more than 0.1 s.
Neither did one rolling upgrade of five such edges from cf66230, under two of each default player. A scale-in of a stream with parts was not run.

Edge names that keep resolving to a healthy edge were not built: they need a DNS server that knows every former edge. They would need no steering, so they remain the only candidate for native players and for a fleet without content steering.

The shared name alone would serve all three. Clones stay because they need no configuration, and keep a viewer on an edge that was chosen for its zone and room, with a standby that detects its failure.

## The model

A steered player plays from one edge, and its standby answers the steering requests. A pathway's ID names its edge, so no edge keeps state.

- A draining standby hands the steering to the player's edge, which chooses the next one outside its own failure domain.
- An edge that moves a player off a failed one names the next standby in the same response.
- A replacement hands back to an edge of the token once that is healthy, so that the return to the home zone still works.
- A drain waits for the steering requests that are on their way: 5 s at least, if any edge may have chosen this one.

## What the players do

- **Shaka Player 5.3.8** implements clones, and we expected them to work after reading its source. Its release build compares `clone.so` instead of `clone.ID`, because the minifier renamed the field.
  Sending the minified names would suit one build only. With steering and two URIs it also forgets redirects; with a single URI it keeps them, so a session without a backup survives unaided.
- **video.js 8.24.1** creates the clones of a manifest only when it changes its pathway, and changes only to one that it has. Each pathway therefore has an alias with the same URIs: the change to the alias
  creates the replacement, and the next response moves the player there. It builds its audio loaders once, so a clone is silent even if the group is named as it requires. That renaming was removed again.
- All three replace only the host name, so clones need equal ports.

## What remains

- Without `routing.fallback_url`: [N420](../../bugs/players/n420-shaka-ignores-pathway-clones.md).
- A standby that crashes for good ends the steering. The fallback pathway is then the player's last resort, and without it the next drain ends the session.
- Shaka Player bans a host for 60 s after an error, the fallback's included.
- A session that joined a file with a single edge has no steering, which would cost Shaka Player a round trip at every start on such a node.
