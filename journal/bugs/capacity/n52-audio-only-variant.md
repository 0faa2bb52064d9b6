# N52: an audio-only variant released the video's reservation

**Found by** an independent tester, a model. The audio playlist was also listed as a variant, with segments of 1 s beside video segments of 4 s. An edge whose `max_bandwidth` holds 10 viewers admitted over 40.

**Cause.** Every request for that audio counted as a switch to a lower variant, and replaced the reservation after 1.5 of its own segments. It also replaced a join's reservation at once, and entered the buffer model as video.

**Fix.** A member of an audio group is audio for a session that has requested another variant within its idle timeout. Any lower variant replaces a higher one only after 1.5 of the longer of their segments.

**Cost.** A viewer who really plays only the audio keeps the video's reservation for about three segments longer.

**Test.** `TestAudioOnlyVariantReplacesTheReservationOnlyWithoutVideo` in `internal/session`.
