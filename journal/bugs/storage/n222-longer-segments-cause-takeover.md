# N222: a next broadcast with longer segments caused a takeover from a healthy writer

**Found by** an independent tester (a model) as a lead, and then reproduced with real processes.

**Symptom.** After 1 s segments, both encoders returned with 6 s segments. If the standby's publisher had restarted in between, and its encoder was 1 or 3 s later than the writer's, it took over. That showed with pushed HLS,
with and without `EXT-X-ENDLIST`, and with RTMP. A standby that had seen both broadcasts did not, because its own segments were overdue too.

**Cause.** The writer kept its epoch, and so the origins kept the median of the earlier broadcast for five more segments. The lease expired 2 s after each.

**Fix.** The measurement starts again when a record raises the target duration. A single long segment does not do that. The four failing cases then had no takeover.

**Cost.** A deficit from before the increase is forgotten.

**Test.** `TestLeaseFollowsARaisedTargetDurationAtOnce` in `internal/replication/replica`.
