# Lead: `TestSplitNetworkHealsAboveBothSides` failed now and then

**Found by** the project's own test runs: 2 of 144 failed.

**Not reproduced.** With the fixes of [N1](n1-saved-on-one-origin.md) and [N2](n2-lease-expires-before-grant.md), 100 of 100 runs passed, four at a time on four busy cores.
[Test reliability](test-reliability.md) records an earlier repair of this test's wait for the encoder's restart. At the old rate, 100 runs pass by chance one time in four, so this does not prove that the cause is gone.
