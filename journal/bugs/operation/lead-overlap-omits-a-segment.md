# Lead: the long check of successive broadcasts failed in two ways

**Found by** `TestPromisesHoldOverRandomBroadcasts`. Seeds 1 to 4 each failed in their third to fifth broadcast.

**Seeds 2 to 4.** A second HLS encoder pushed to the writer for 3 to 4 s under the same names, and one of the first encoder's segments was omitted. It had been waiting to see who had replaced its initialization section,
and is now published ([N180](../ingest/n180-pause-swaps-sections.md)). Seed 4 had two further causes ([N238](../ingest/n238-second-encoder-makes-first-look-restarted.md)).

**Seed 1.** With 6 s segments, the next broadcast's first segment was 6 s late, and a takeover in the one after it too. Both came from the previous broadcast's lease ([N239](../storage/n239-ended-writer-keeps-lease.md)).

**Result,** with five broadcasts each. Seeds 2 to 4 passed once each. Seed 1 then reached its fifth broadcast, which follows 130 s of idle time with another ladder, and failed there in two runs of two:

- Its end was over 6 s late, which is attributed by reading to the third broadcast's 6 s playlists ([N202](../ingest/n202-long-subtitles-delay-restart.md)). That has a fix and a unit test.
- A join on the first edge, 2 s after the first upload, got the previous broadcast's ladder, although the origins had granted the epoch. A regional began to follow the new rendition only at that join. This is [N273](../ingest/n273-idle-edge-offers-ended-ladder.md), which is fixed. Seed 1 then passed in one run.
