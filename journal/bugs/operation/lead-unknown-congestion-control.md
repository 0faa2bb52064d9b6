# Lead: `congestion_control: BBR` passed `validate --name`, and the node then failed to start

**Found by** an independent tester, which is a model. Reproduced in a test.

**Cause.** Only the kernel knows the available names, which are in lower case, and only the start asked it. A reload accepted the file too, after which `status` asked for a restart that would fail.

**Fix.** The function that loads the viewer settings for `validate --name`, the start and the reload selects the algorithm on an unbound socket.

**Cost.** None. Root may select algorithms that the service's user may not, so `validate` is exact only when it runs as that user.

**Test.** `TestValidationAndReloadRefuseAnUnknownCongestionControl` in `internal/node`.
