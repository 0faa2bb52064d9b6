# N106: a machine without a running edge kept or took its floating address

**Found by** independent testers, which are models.

**Symptom.** After a power cut, the machine booted and its edge did not. 30 s later it took the address from the healthy neighbor, and 10 of 10 viewers without a backup stopped.

**Cause.** Only a running edge writes the track file, so an unclean exit left it at "available".

**Fix.** The printed configuration also checks, once a second, that the edge's admin port is open. A lock file was rejected, because keepalived's probe could create it with the wrong owner.

**Cost.** One short process a second.

**Test.** `TestNeighborTakesTheAddressesOfAnEdgeThatStaysCrashed` in `test/silentedge`.
