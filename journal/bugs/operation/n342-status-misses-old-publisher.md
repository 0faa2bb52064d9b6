# N342: `status` missed a publisher that had not been upgraded

**Found by** an independent tester, which is a model.

**Symptom.** With upgraded nodes and a publisher of ea79850, `status` listed no problem. A rotation that missed this publisher went unreported too.

**Cause.** Publishers reported no version, and an origin left out a publisher that reported no settings.

**Fix.** A publisher reports its version, which `status` compares as it does a node's. One without settings gets a warning that its credentials and cluster file cannot be checked. There was no failed attempt.

**Cost.** A publisher's report has the optional field `version`.

**Tests.** `TestPublisherWithoutSettingsIsListed` in `internal/origin`, and `TestEachFaultOfAPublishersFilesIsOneProblem` in `internal/status`. The tester's reproduction passes.
