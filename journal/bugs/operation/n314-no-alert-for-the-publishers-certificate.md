# N314: no alert warned before a publisher's certificate expired

**Found by** a tester, which is a model. ea79850 has it too.

**Symptom.** With `deploy/monitoring` as shipped and two days left on `publisher.pem`, `status` warned but no alert fired, although the manual promises both.

**Cause.** Publishers export the metric, but the sample scraped only the nodes, since the cluster file names no publisher.

**Fix.** The sample has a job for the publishers, whose addresses the operator fills in. The tester's script passes once it does that.

**Test.** `TestPrometheusAnswersEveryPanelAndKnowsEveryAlertMetric` in `test/operations` now also requires the publisher's series.

**Cost.** One upgrade step.
