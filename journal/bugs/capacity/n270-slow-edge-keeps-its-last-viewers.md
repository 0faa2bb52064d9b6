# N270: an edge whose link had collapsed kept its last nine viewers

**Fixed** for three or more viewers. **Found by** an independent tester, which is a model. Release ea79850 has it too.

**Symptom.** 40 adaptive viewers watched on an edge whose link fell to 600 kbit/s, beside two empty edges. Six to nine stayed, and fell over 30 s behind.

**Cause.** Under ten sessions, measurements describe the viewers' own lines, so such an edge was never late. Moving sessions therefore ended the lateness that moved them.

**Fix.** An edge that has other edges, and was late in the last 30 s, can be late with any number of sessions. In two runs, one and three viewers stayed. The first run kept P5, with a worst delay of 3.3 s, and the second had 18.5 s.

A first attempt only let a present lateness continue. It ended while most sessions were inactive during their long downloads, and five to eight stayed.

**Second fix.** The edge needs four connections with waiting packets to find a queue in its interface. Three viewers whose [downloads](../../design/capacity/proven-rate.md) keep outlasting
their segments now suffice, if there are other edges. That was checked only in the simulation. One or two viewers look like one household with a bad line, and stay.

**Tests.** `TestLateEdgeMovesItsLastViewersToo` in `internal/delivery`. `TestEdgeWithUnderTenViewersMovesThemWhenItsLinkCollapses` in `internal/session`.
