# N141: with long segments, a viewer who returned from its backup edge counted twice

**Found by** independent testers, which are models.

**Symptom.** With 6 s segments, 20 viewers played three segments elsewhere and returned. The peak was 40.

**Cause.** The fix of N83 counts a session that requests no media as present with a delay of 8 s, for the sake of encoder outages. A returning viewer's held reload outlasted that delay before a media request could show the skip.

**Fix.** The delay counts from the arrival of a request, and does not apply after a pause of 1.5 segment durations between two requests.

**Cost.** A viewer who makes such a pause during an encoder outage is missing from the curve until media resumes.

**Test.** `TestViewerWhoReturnsWithAHeldReloadCountsOnce` in `internal/audience`. The tester's script passes in both modes.
