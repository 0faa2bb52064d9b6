# N244: video.js with parts and separate audio freezes at some edge crashes

**Found by** the tests of [N164](n164-videojs-loses-language.md). **Open.**

**Symptom.** At a third to a half of the crashes, video.js froze for about 3 s, with and without the documented settings. One froze for 8.6 s on overloaded cores.

**Cause.** When the playlist's URI changes and it has parts, `SegmentLoader.playlist` of video.js 8.24.1 calls `resetLoader`. The player then continues at its playing position instead of the end of its buffer,
and appends the parts again over the frames that it holds. Appending a segment's first part removes the rest of that segment from the buffer. In two debug logs, taken on busy cores, the rest was not restored:

- One player skipped a part, because its segment left the short playlist while the player was repeating it. The buffer kept a hole of 0.2 s.
- In the other, the browser dropped the four parts after the first, which left a hole of 0.8 s. Its reason was not found.

**No fix was tried.** Every failover changes the URI, so the server cannot avoid the repetition. An edge could list the finished segments without their parts, so that each is replaced in one append.
It cannot tell video.js from hls.js, however, which would then load a segment again that it has half played, and overwrite its own frames.

**Test.** `TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes` in `test/players` expects the freeze in some runs, and requires that playback resumes within 12 s.
