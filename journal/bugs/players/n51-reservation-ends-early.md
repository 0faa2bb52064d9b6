# N51: reservations ended in an encoder outage or during gaps

**Found by** an independent tester, a model. A full edge had an encoder outage of 10 s with 2.002 s segments and a target duration of 3 s, or one variant had gaps for 24 s. It admitted 20 more joins, and 15 of its 20 viewers then got `503 reserve-full`.

**Cause.** The idle timeout was three mean segment durations, while a reload is held for three target durations. A listed gap counted as something that the viewer had failed to fetch.

**Fix.** A session with nothing to fetch cannot expire while its reload is held, and its idle time starts with the answer. Gaps are nothing to fetch. The timeout is at least 1.5 target durations, for players that poll.

**Cost.** A viewer who leaves with a reload held keeps the reservation until 1 s after that reload's timeout.

**Test.** `TestReservationLastsWhileAReloadIsHeld` and `TestReservationLastsWhileTheRenditionHasGaps` in `internal/delivery`.
