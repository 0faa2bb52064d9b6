# N2: two publishers fenced each other without end in a large tree

**Found by** an independent tester (a model), with real processes and a cluster file of 974 nodes.

**Symptom.** With one failed node per tier, a restart of the writer or `stream takeover` stopped the stream. The epoch rose every 2 s.

**Cause.** An epoch's lease started when an origin adopted it, but its writer can deliver only after the grant. The survey of the tree in between took 2.16 s, more than
the silence timeout of 2 s, so the other publisher's claim succeeded before each grant.

**Fix.** The lease does not run while an origin works on that epoch's grant, and starts again with every answer. That origin refuses other claims and its consent meanwhile,
so its peer cannot grant either. A peer's finding of silence no longer overrides the lease of a writer that has not begun.
A tier is also asked 150 ms after the one above it, if that is still awaited, and for at most 1.5 s. The timeouts of hung nodes no longer add up or grow with the tree.

**Cost.** With a hung regional, the edges are asked 150 ms later instead of after its timeout. A tier of more than 900 nodes gets no more time than one of 900.

**Result.** The tester's reproduction had one epoch and a longest stall of 1.1 s, after a crash and after `stream takeover`, in one run each.

**Test.** `TestSlowGrantSchedules` in `test/simulation`. Without the suspension, seeds 2 and 10 fail in the large tree.
