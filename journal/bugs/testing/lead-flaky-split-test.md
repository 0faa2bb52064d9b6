# Lead: `TestSplitNetworkHealsAboveBothSides` failed now and then

**Found by** the project's own test runs: 2 of 144 failed.

**Not reproduced.** With the fixes of [N1](../storage/n1-saved-on-one-origin.md) and [N2](../storage/n2-lease-expires-before-grant.md), 100 of 100 runs passed, four at a time on four busy cores.
[Test reliability](../../design/testing/test-reliability.md) records an earlier repair of this test's wait for the encoder's restart. At the old rate, 100 runs pass by chance one time in four, so this does not prove that the cause is gone.

After the later replication fixes, 150 of 150 runs passed, six at a time on three cores. In both recorded failures the writer had published nothing in the same 2 s, in separate clusters, and was rightly replaced.
Since then the publisher has stopped waiting for a slow disk on the path that all streams share, which may have been the cause. It was not measured.
