# W18: a recovering origin answers 503 for what it has yet to copy

**Found by** a model's reading of the guarantees, which judged it a bug if a viewer gets that answer while the other origin has the segment.

**Result.** It did reach viewers of a cold shield, and is [fixed](../tree/lead-recovering-origin-blocks-backfill.md): the shield asks the other origin. That was shown with real peer servers in a unit test, not with processes.
A viewer who plays from the recovering origin itself still gets 503, which is unavoidable until the copy has arrived.
