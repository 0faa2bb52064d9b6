# N452: after the path's MTU fell, a long link lost every batch

**Found by** an independent check (a model), by reading, and reproduced with real sockets.

**Symptom.** 150 connections on one port each carried 100 kB a second over loopback, and the MTU fell to 1,300. The slowest transfer of each second then took 264 to 926 ms instead of 5, with 56 changes to TCP in 14 s.

**Cause.** Linux refuses a segmented send whose packets exceed the MTU, and the error counted as a loss. It fragments single packets, so probes and pings arrived, and UDP kept looking usable.

**Fix.** A refused batch is sent packet by packet. The same run then took 6 to 43 ms, with no change to TCP. If a path drops fragments, the probes fail too, and the link stays on TCP.

**Cost.** Until the connection is replaced, each packet travels as two fragments, which doubles its loss. Smaller symbols would avoid that, and were not built.

**Test.** `TestBatchArrivesAfterTheMTUHasFallen` in `internal/peer/datagram`.
