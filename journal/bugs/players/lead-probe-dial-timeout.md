# Lead: a probe over plain HTTP had no connection timeout

**Found by** independent testers, which are models.

**Symptom.** Reproduced in a test: the attempt to connect to a silent host outlasted its request, until the kernel gave up. At one probe every 0.9 s and the
kernel's 127 s, that is about 140 sockets for each silent edge. The probe's result was right.

**Cause and fix.** Only the TLS dialer had a timeout. Both now share one, of 5 s. There is no cost.

**Test.** `TestPlainHTTPProbeOfASilentHostEndsItsConnectionAttempt` in `internal/delivery`.
