# N453: a path that limits only UDP delays the stream again and again

**Found by** an independent check (a model), on virtual time. Open, and new with [long links](../../design/tree/long-links.md).

**Symptom.** The path limits UDP to 2 or 8 Mbit/s, and TCP not at all. The reference stream is 2 to 3 s late once every 83 s, without end. On TCP alone it is never late.

**Cause.** After 3 s of backlog the link changes to TCP, and UDP rests for 5 to 80 s. Probes pass the limit, so each rest ends in another attempt with the stream itself.

**Options, none built.** A longer rest makes the delay rarer, but keeps a lossy link on TCP for as long after a real overload. Calibration trains before the return would pass a token bucket.
Sending on both carriers during an attempt would cost viewers nothing, but TCP's progress then hides UDP's backlog, so the receiver would have to report the two separately.

**Workaround.** Block UDP on the peer port of such a path.

**Test.** The expected failure `TestStreamStaysOnTimeWhenOnlyUDPIsRateLimited` in `internal/peer/datagram`.
