# N155: a replaced origin was ready before it had saved the audience figures

**Found by** an independent tester, a model. One origin's disk was replaced, and the other's as soon as the first was ready. The first origin crashed within 10 s, and the stream's peak went from 20 to 0.

**Cause.** The copy from the other origin waited for the periodic save, and readiness did not wait for it. A failed first copy was repeated only after a minute.

**Fix.** An origin is not ready until its first attempt to copy has ended and the result is on disk, as for the revocations. Until a copy succeeds it tries every second, and then saves at once.

**Rejected.** Waiting for a successful copy. An origin would then never be ready while the other one is down.

**Cost.** `/readyz` waits for the whole history, or for the timeout of a hung origin's handshake. An origin that started alone makes one more connection attempt a second.

**Test.** `TestReplacedOriginSavesTheOtherOriginsFigures` in `internal/node`.
