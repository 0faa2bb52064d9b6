# Lead: outdated origin disks

**Found by** a review of the code (by a model). Both parts were reproduced in unit tests of `internal/replication/replica`, and neither with real processes.

**An old disk restored an expired stream: fixed.** An origin that had been down while a stream expired listed its old window for another hour. A recovering origin now deletes a rendition
that its peer has expired above its own newest record. The test is `TestOutdatedDiskRestoresNoExpiredStream`.

**Two outdated disks confirm each other: open,** as a remainder of [K4](k4-numbers-fall-after-restart.md). If both lack the newest segments, and no relay or spool has them, their MSNs are used again.
Two current disks look the same, so distrusting them would make the numbers jump after every restart of a whole cluster in which the standby claims first. There was no time to try that against the promise check.
`TestOutdatedDisksDoNotConfirmEachOther` is an expected failure.
