# N336: an edge that had just opened its port answered 404 for saved segments

**Found by** an independent tester, which is a model, first in a load run.

**Symptom.** Requests in the first milliseconds after a restart got 404 at once, in 34 of 60 restarts. Players do not repeat such a request.

**Cause.** The viewer port opens before the upstream's first pass. Until then its view was the zero value, for which `StreamState` returned `StateServing`, and no stream was known.

**Fix.** The first view is catching up, so those requests wait. It has no cost, and there was no failed attempt.

**Test.** `TestStreamsAreCatchingUpBeforeTheFirstPass` in `internal/upstream`. In the tester's reproduction, all 12,000 requests of 60 restarts now get 200.
