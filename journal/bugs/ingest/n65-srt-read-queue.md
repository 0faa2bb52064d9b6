# N65: the publisher dropped SRT packets that it had received

**Found by** independent testers, which are models.

**Symptom.** At 12 Mbit/s on loopback, ffmpeg's initial burst lost 77 of 250 frames, and a 1.5 s pause of the publisher about 30.

**Cause.** gosrt moves every packet that is due into a queue of 1,024 without waiting, and drops the rest. Version 0.19.0 does so too.

**Fix.** `acceptConnection` replaces that unexported queue, by reflection, with one of twice the receive buffer. The library has no option for it. A reader goroutine of its own was
rejected without a trial, because it would only race with the library's loop.

**Cost.** 256 kB per connection, and up to 24 MB while the packager lags. An update of the library can break the replacement, which the test then shows.

**Test.** `TestPacketsThatAreDueAtOnceAreAllRead` in `internal/ingest/srt`.
