# W15: a takeover could wait for 30 s

**Found by** a model's reading of the guarantees.

**Result: fixed** as [K21](k21-slow-takeovers.md) for one origin down and a slow link to the other. In a run with real processes and a writer's link of 160 kbit/s, the newest segment was at most 3.0 s behind.

An origin that neither its peer nor any node of the next tier answers still waits ([N156](n156-slow-standby-site-takes-stream.md)). If it is the one that has failed, the other origin grants the stream.
Otherwise a whole tier has failed.
