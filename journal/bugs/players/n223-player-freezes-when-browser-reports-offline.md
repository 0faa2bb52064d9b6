# N223: the segrelay player froze after an edge crash in a browser that wrongly reports being offline

**Found by** the project's own tests: `TestWatchPageFailsOverInFirefox` failed in 5 of about 20 runs on busy cores.

**Cause.** On a network without a default route, Firefox sets `navigator.onLine` to false although it reaches the edges. If a segment's request then fails without a response, hls.js logs
"Waiting for connection (offline)" and retries that segment only once the browser is online. It does so for the status 0.

**Fix.** The player's loader reports such a request without a status, so hls.js treats it alike in both states. The first change had only configured the test's Firefox to stay online, and is undone.

**Cost.** A browser that really is offline repeats its failing requests four times a second, as it does while its edges are down.

**Test.** `TestPlayerFailsOverInABrowserThatWronglyReportsOffline` in `test/players`. Without the fix, the player was still frozen at its end.
