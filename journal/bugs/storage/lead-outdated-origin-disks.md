# Lead: outdated origin disks

**Found by** a review of the code (by a model). Both parts were reproduced in unit tests of `internal/replication/replica`, and neither with real processes.

**An old disk restored an expired stream: fixed.** An origin that had been down while a stream expired listed its old window for another hour. A recovering origin now deletes a rendition
that its peer has expired above its own newest record. The test is `TestOutdatedDiskRestoresNoExpiredStream`.

**Two outdated disks confirm each other: fixed if they are over 10 minutes old,** and otherwise open, as part of [K4](k4-numbers-fall-after-restart.md).
