# W9: an MSN could be used twice after a split or the loss of every holder

**Found by** a model's reading of the guarantees.

**Result.** The loss of every holder is [fixed](k1-msn-used-twice.md) by skipping numbers, now also if the origin among them restarts in time to answer. Two exceptions stay:

- A lasting split with an origin, a publisher and relays on each side. No fix is possible, because both sides must go on numbering.
- The failure of the writer, an origin and every relay at once ([N133](n133-healed-site-replays-outage.md)), which is more than one failure in a tier.

In both, the two records have different URLs, and [both stay fetchable](../tree/k2-saved-segments-get-404.md).
