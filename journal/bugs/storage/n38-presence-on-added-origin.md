# N38: after an origin had moved, a takeover waited for silence

An independent tester (a model) replaced one origin at a new address, reloaded all processes, and later killed the writer. The takeover took 1.9 s instead of 0.05 s.

**Cause.** A publisher opened its presence requests only to the origins of the moment at which the encoder connected. The new origin saw no request end, and refused its consent.

**Fix.** The publisher keeps its open presences, and starts each on every origin that a reload adds. Reports and inventory requests already did so. There is no cost.

**Test.** `TestAddedOriginLearnsThatTheWriterHasLeft` in `internal/origin`.
