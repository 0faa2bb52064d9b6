# N320: video.js can stop loading separate audio after an edge crash

**Found by** a loop of `TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes`, which failed in one of 22 runs. **Open.**

**Symptom.** With parts and a second audio language, the player moved to its backup edge and played. It then froze, and reloaded only its video playlist. The one player that was observed for longer had not resumed after 45 s.
With five copies of the test on four cores, that happened to 5 of 50 players, with and without the documented settings.

**Cause.** In the three logs that were read, the player requested a video playlist from the dead edge 5 s after the crash, directly after a steering request. It paused its audio loaders for that switch.
The request failed, the player stayed on its variant, and nothing started the audio loaders again. Why it chose the dead edge was not established.

**No fix was tried.**

**Test.** That test marks a freeze as an intermittent expected failure if, for 4 s, the player plays nothing and reloads its video playlist but no audio playlist. Any other freeze must still end within 12 s.
