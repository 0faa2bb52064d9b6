# N80: nothing warned before `publisher.pem` expired

**Found by** an independent tester, which is a model.

**Symptom.** With two days left on the publisher's certificate, `status` listed no problem, and the publisher had no metric for it.

**Cause.** Only nodes reported their credentials.

**Fix.** The publisher reports and exports the earlier expiry of its bundle and its ingest certificate, under the nodes' metric name, so the existing alert covers it.
It also reports its credential generations, because `status` could not show a rotation that had missed a publisher.

**Cost.** None.

**Protocol and tests** are those of [N79](n79-publisher-restart-unreported.md).
