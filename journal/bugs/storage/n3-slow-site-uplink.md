# N3: a slow uplink at the writer's site prevented any takeover

**Found by** an independent tester (a model), with real processes.

**Symptom.** The writer and one origin shared an uplink of 3 Mbit/s, with a stream of 4. The standby never took over, and the edge fell a minute behind.

**Cause.** The lease counted every MSN that any node announced. Announcements passed the slow link, and segments did not.

**Fix.**

- Each origin keeps a second lease, which counts only the records that it stores. If that one has expired while newer MSNs are announced, the origin asks the tier below.
  If at least half of the nodes that keep up with it lag too, it grants the stream, and the other origin does not object.
- The grant [skips](k1-msn-used-twice.md) the MSNs behind the slow link instead of copying them. The standby continues at the last media that the granting origin holds.
- The replaced publisher counts as behind until its probes reach every origin in time. The origin at its own site used to be enough.
- A relay resets a late stream's failover backoff when a higher epoch appears. Without that, simulated shields that had alternated between both origins stayed on the slow one for 4 s more.

**Cost.** Such a takeover skips numbers. While an origin lags, each claim of the standby asks the tier below for its heads, twice a second.
Requests for consent have the optional field `writer_unreachable`. An origin of the earlier release ignores it, and objects as before.

**Result.** In two runs of the tester's reproduction, the edge was at most 2.9 and 2.5 s behind.

**Test.** `TestSlowSiteSchedules` in `test/simulation`, with the old behaviour as a planted fault.
