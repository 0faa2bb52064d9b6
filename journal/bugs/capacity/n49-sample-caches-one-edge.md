# N49: with the sample caches, a 2 s edge crash ended hls.js

**Found by** independent testers, which are models.

**Symptom.** Behind nginx or Varnish, hls.js reported a fatal error with status 0 after 1.1 s.

**Cause.** Each sample had one edge, and the cache's own error lacked the CORS header, so the browser hid its status.

**Fix.** Each sample has a second edge, to which it repeats a request that fails or gets 503. It is a backup, because alternating between edges could move a playlist back.
Every response allows any origin.

**Cost.** nginx verifies one name for all servers, so the two edges' certificates need a common one.

**Test.** `TestSampleCachesShareCopiesAndSurviveAnEdge` in `test/routing`. The testers' script knew only one edge's placeholder, so it was rerun with the second substituted too.

The adapted script also starts the HAProxy that the samples need. A second edge masks the crash, so it was also run with both of HAProxy's servers at the crashing edge, which is as strict as the original. Both runs pass.
