# N323: an SRT caller with unsupported options was rejected without a report

**Found by** an independent tester, which is a model.

**Symptom.** With `tlpktdrop=0` or `nakreport=0`, ffmpeg printed only `Input/output error`. The publisher's status and log said nothing, and the manual named no required option.

**Cause.** gosrt rejects such a handshake before the publisher sees a request, and tells only its logger.

**Fix.** The publisher reports those rejections under `problems` and in its log, with the option to change. That also covers file mode, bonding, an old library, the MSS and packet filters. Errors before the SYN cookie's check are
not reported, because any stray datagram causes one. The manual names the required options.

**Limit.** The callers are still rejected, and the library's message has neither their address nor their stream ID.

**Test.** `TestSRTCallerWithAnUnsupportedOptionIsReported` in `internal/publisher`.
