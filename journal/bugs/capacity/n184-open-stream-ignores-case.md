# N184: the verifying nginx opened a stream whose name differed only in case

**Found by** a model that read the sample. A test confirmed it.

**Symptom.** With `OPEN_STREAM` listed as open, a request for `open_stream` without a JWT got 200. A verified `Final` beside an open `final` was therefore public.

**Cause.** nginx's `map` compares plain names without regard to case, and stream names are case-sensitive.

**Fix.** The sample lists an open stream as an anchored, case-sensitive regular expression. It costs nothing.

**Test.** `TestVerifyingCacheServesOnlyItsOpenStreamsWithoutAJWT` in `test/routing`.
