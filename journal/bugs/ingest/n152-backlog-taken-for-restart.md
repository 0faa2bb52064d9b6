# N152: queued uploads were taken for an encoder restart

**Found by** an independent tester, which is a model.

**Symptom.** The publisher was down for 7 s while a held socket queued ffmpeg's uploads. About every second outage gave segments such as `25 | 32 | 27 28 29 30 31 | 33`, or gaps in one variant.

**Cause.** The queued connections were served concurrently, so a source's first playlist could be the newest. An older one then went back, with its segments.

**Fix.** In its first 5 s, the publisher hands out each connection that has waited in the accept queue only after the previous one's response, or after 50 ms. The adapter gets the order in which the encoder sent.
Sorting the playlists by their numbers was rejected without a trial, because it misorders a real restart within the backlog.

**Cost.** A backlog takes one response time for each upload, and new connections wait behind it, for at most 5 s. What remains of it then is served concurrently. Only Linux reports the wait.

**Test.** `TestBacklogIsServedInOrderWithItsDelay` in `internal/listener`. The reproduction with ffmpeg passes with five outages of 7 s, and five of 12 s.
