# N138: a reload advertised a listen address that needs a restart

**Found by** an independent tester, a model. An edge's `listen`, and with it the default `url`, was changed, and all nodes reloaded before that edge restarted. 69 of 100 joins at another edge were redirected to the closed port.

**Cause.** The edge reported the `url` of the reloaded file, and not the one at which it ran.

**Fix.** While `listen` differs from the address that the process has bound, the node keeps its previous `url`, in its report and in the URLs that it generates. Edges with the new file count it as down until it restarts.

**Cost.** The edge gets no redirects from them in that time. A node still cannot tell whether a `url` that changes alone leads to it.

**Test.** `TestEdgeReportsItsPreviousURLUntilANewListenAddressApplies` in `internal/node`.
