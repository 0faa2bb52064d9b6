# Lead: an origin's report could exceed the watch's line limit

**Found by** an independent tester, which is a model, by reading the code. Reproduced in a unit test, not in a cluster of that size.

**Symptom.** A synthetic summary of an edge with viewers of 70 streams, each with four renditions, encodes to 34 kB, or 30.6 MB for 900 edges. From about 77 streams, the report between the origins
exceeds the limit of 32 MiB. The receiver then ends the watch at every report.

**Cause.** All summaries of a subtree travelled on one line.

**Fix.** A report that is too long is divided among several lines, and the receiver joins up to 32 of them.

**Cost.** Such a report is encoded more than once.

**Protocol.** Every line but the last has `more_summaries`. An older receiver keeps only the last line's summaries.

**Test.** `TestSummariesBeyondTheLineLimitArriveInOneReport` in `internal/peer`.
