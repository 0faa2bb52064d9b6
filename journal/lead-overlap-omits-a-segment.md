# Lead: the long check of successive broadcasts fails in two ways

**Found by** `TestPromisesHoldOverRandomBroadcasts`. Seeds 1 to 4 each failed in their third to fifth broadcast. No fix has been tried, and the check stays as it is.

**Seeds 2 to 4.** A second HLS encoder pushed to the writer for 3 to 4 s under the same names. One of the first encoder's segments was withheld because its initialization section had been replaced,
although the standby held it. In the run whose logs were read, `problems` named the segment. The [manual](../docs/encoders.md) gives that cost, and the check demands more.

**Seed 1.** With 6 s segments, after a takeover in the previous broadcast, the next one's first segment was published 6 s after the first upload. A join 2 s after that upload got the ended broadcast.
The encoder of the previous writer starts one segment after the other, which may explain it. It was not traced.
