# The players' tests at their worst phases

> Force the worst phase of each fault instead of waiting for it. One defect of Chromium, and one wrong check.

**Problem.** CI failed twice in `test/players`, each time in another test that passes in most runs. Each default test was read for random phases, races and unchecked preconditions.
The package then ran in a loop on six to eight cores, and the rare phases were forced.

## Runs

| Runs | Failures |
|---|---|
| The whole package, 8 times, with two cores for each scenario | 0 in each test |
| Shared host name and drain 29 more times; HAProxy, the lost machine, Shaka Player's failed backup, both of Chromium's pauses and both tests of subtitles 5 more times | 0 |
| `TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes`, 134 more times, 66 of them with a longer observation | 0 |
| The edge fails at the request for a segment or part, through a proxy: the three failovers, both tests of subtitles and the silent edge 3 times each, Firefox and the language 6 times, HAProxy 12 times | 0 |
| The encoder dies between the uploads of one segment's variants: seven tests, twice each | 1 of 2 for the outage. After its correction, 0 of 4 |
| The machine is cut 5 to 25 ms after a player's request, 18 times | 1, and one [N333](../../bugs/players/n333-chromium-ends-at-a-reset-in-a-segment.md) |
| The same 24 times, beside the loop on the same cores, at a load average of up to 180 | 6, and two N333. Requests took seconds before the fault |
| The new tests of N333, N347 and N348, 19 to 20 times each | 0 |

## Causes

| Test | Cause | Change |
|---|---|---|
| The lost machine | N333 | That symptom is excused, and another test forces it |
| The encoder's outage | One variant had a segment more. Shaka Player switched to it after 25 s and played it, which the test took for a replay | The 2 s after the first receipt of a higher MSN are no replay |
| The language of video.js | The test usually ended before [N320](../../bugs/players/n320-videojs-stops-its-audio-loader.md) showed, which affected a third of the players | The edge avoids most cases, and the mark excuses no held or refused audio reload |

## What can still fail

- **A late address.** In the one failure among the 18 cuts, both machines got their addresses in the same millisecond, 2.7 s after the cut, and Chromium's player froze for 1.4 s. Other programs were creating and removing
  network namespaces, so we infer the [kernel's routing lock](../players/address-takeover.md#what-each-part-gains). [The cause](parallel-ci.md#pauses-of-the-machine) was probably the start of an emulated path, which no longer holds it.
- **GStreamer's own freeze.** It lasts one reload and two downloads: 1.0 s, and once 1.2 s on overloaded cores, against a limit of 1.25 s.
- **Documented video.js without steering.** A hang at its request for a segment delays that segment by up to 3.8 s by calculation, and 3.6 s were seen, against a limit of 4 s.
- **A network namespace with only loopback.** Chromium then reports that it is offline. Default hls.js repeats no request, and the watch page blames the viewer's connection. Add an interface with an address.

The line "the emulator was the limit" is only logged, and fails no test.
