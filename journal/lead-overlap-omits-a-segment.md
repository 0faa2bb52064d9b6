# Lead: the long check of successive broadcasts failed in two ways

**Found by** `TestPromisesHoldOverRandomBroadcasts`. Seeds 1 to 4 each failed in their third to fifth broadcast.

**Seeds 2 to 4.** A second HLS encoder pushed to the writer for 3 to 4 s under the same names, and one of the first encoder's segments was omitted. It had been waiting to see who had replaced its initialization section,
and is now published ([N180](n180-pause-swaps-sections.md)). Seed 4 had two further causes ([N238](n238-second-encoder-makes-first-look-restarted.md)).

**Seed 1.** With 6 s segments, the next broadcast's first segment was 6 s late, and a takeover in the one after it too. Both came from the previous broadcast's lease ([N239](n239-ended-writer-keeps-lease.md)).

**Result,** with five broadcasts each. Seeds 2 and 3 passed.
