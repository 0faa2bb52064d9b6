# Lead: a SIGHUP in a node's first milliseconds ends it

**Found by** an independent tester, a model. Reproduced, and not changed.

**Symptom.** On one busy core, a SIGHUP ended an edge in 5 of 5 starts at 0 to 20 ms after its launch, in 3 at 40 ms, in 1 at 80 ms and in none at 160 ms.

**Cause.** Until a process installs a handler, SIGHUP has its default action. The node installs one before it reads the cluster file or opens a port. The time before that is the program's loading, the packages' initialization (13 ms in one run) and the parsing of flags.

**Why it stays.** An earlier handler would shorten that time, but no program can remove it. A process that ends there has served nobody and written nothing, and the packaged units start it again after 1 s, with the new file.
