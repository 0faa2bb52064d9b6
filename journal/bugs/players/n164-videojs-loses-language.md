# N164: video.js returns to the default audio language after an edge crash

**Found by** a tester, which is a model, in one of four runs with parts. **Open** for the default settings.

**Symptom.** With two languages and the second one selected, the edge was killed. Four of eight players then played the first language: two of four with parts, and two of four with whole segments.

**Cause.** In video.js 8.24.1, `onError.AUDIO` in `media-groups.js` answers any failed request of an alternate track by enabling the default one. It tries no other pathway first.

**No answer of a server avoids it.** The request fails because its edge is gone, and steering cannot move the player before the crash.
The track to which it returns is the group's `DEFAULT=YES` member, or else its first. Both are fixed by the multivariant playlist, which is sent before the viewer chooses.

**Remedy.** The [documented settings](../../../docs/players.md#videojs) select the track again 3 s after a failed request. All 16 such players ended on their language, 11 of them after the fallback.

**Also seen.** With parts and separate audio, video.js [freezes at some crashes](n244-videojs-overwrites-its-buffer-at-a-failover.md).

**Test.** `TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes` in `test/players` asserts the remedy, and expects the default player to fail in some runs.
