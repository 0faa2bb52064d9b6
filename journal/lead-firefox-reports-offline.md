# Lead: the player froze for good in Firefox after an edge crash

**Found by** the project's own tests: `TestWatchPageFailsOverInFirefox` failed in 5 of about 20 runs on busy cores.

**Cause.** The tests ran in a network namespace without a default route, where Firefox sets `navigator.onLine` to false. If the crash interrupts a segment's request, hls.js then logs
"Waiting for connection (offline)" and retries that segment only once the browser is online. A crash during a playlist's request did not show it.

**Change.** The test's Firefox no longer derives that state from the routing table. Its assertions are unchanged.

**What remains.** A viewer whose browser reports that it is offline while it reaches the edges, as Firefox does on a network without a gateway, can freeze in the same way.
