# Lead: an edge accepted `nbf: 1e19`

**Found by** an independent tester, which is a model. Reproduced in a unit test.

**Symptom.** A signed JWT with `nbf: 1e19` was valid at once, and one with the largest 64-bit integer as its `exp` had expired.

**Cause.** The JWT library's conversion from a float to `time.Time` overflows, and yields a date in the past.

**Fix.** The verifier reads both claims as numbers, and clamps them before the conversion.

**Cost.** None.

**Test.** `TestDatesBeyondTheRangeOfTimeKeepTheirOrder` in `internal/session/jwtauth`.
