# W16: does a slow relay below a slow parent leave viewers 6 s behind?

No, since [its margin is limited](lead-starved-relay-keeps-hung-parent.md). A relay ran for 100 ms of every 350 ms, and its parent for 90 of 370. There were 90 viewers who never changed edge, and two runs of each case.

| Slow nodes | Worst delivery delay | If the parent hangs after 8 s |
|---|---|---|
| A regional and its shield | 0.7 s | 1.6 s |
| An edge and its regional | 0.8 s | 3.4 s. The edge's 15 viewers stalled once, for about 0.8 s |

The exception for two slow parents of one node stays, because that is two failures in one tier.
