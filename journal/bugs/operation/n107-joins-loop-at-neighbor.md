# N107: joins looped at a neighbor that held the address

**Found by** independent testers, which are models.

**Symptom.** While edge-2 held the address of the running edge-1, 7 to 9 of 200 joins got 503 after four redirects, although other edges had room for 112.

**Cause.** edge-1 reported itself healthy and empty, and its URL led back to edge-2.

**Fix.** An edge that holds none of its floating addresses reports itself as down. An edge that holds its neighbor's counts that neighbor as down.

**Cost.** An edge with floating addresses gets no redirected joins until keepalived has given it one.

**Test.** `TestEdgeRedirectsNoJoinToTheNeighborWhoseAddressItHolds` in `test/silentedge`.
