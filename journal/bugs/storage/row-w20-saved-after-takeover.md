# W20: `saved_msn` referred only to the higher epoch's records

**Found by** a model's reading of the guarantees, which judged it a bug if a saved segment is replaced within its window.

**Result: fixed** as [N1](n1-saved-on-one-origin.md). `saved_msn` now waits for the records of every epoch, and N1's reproduction still passes. A saved record is on both origins, so every grant continues after it.
Every schedule of `test/simulation` checks that no epoch reuses a saved MSN while both disks are intact, and that a saved segment stays fetchable.
