# N59: a viewer who rewound got 429 for listed 6 s segments

**Found by** an independent tester, a model. On an edge over half of its `max_bandwidth`, a client fetched 50 listed segments of 6 s one at a time. Six got `429 token-rate`.

**Cause.** After the burst, each segment must wait for its duration divided by 2.5, and a request was held for at most a fixed 2 s.

**Fix.** A request may wait for two segment durations.

**Cost.** Clients that share a session are held longer before their 429.

**Test.** `TestViewerWithOneRequestInFlightIsDelayedButNotRefused` in `internal/delivery`.
