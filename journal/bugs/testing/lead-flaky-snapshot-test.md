# Lead: `TestSnapshotsOfTheFirstReleaseAreRestored` was reported to fail now and then

**Found by** the project's own test runs. The output of the failure was not available.

**Not reproduced.** It passed about 9,500 runs alone, with 1 to 32 threads, on busy cores and with the race detector, and 12 runs of its whole package. It also passed 1,500 runs with random delays in the stream's loop,
500 of them on ea79850. The test is unchanged.
