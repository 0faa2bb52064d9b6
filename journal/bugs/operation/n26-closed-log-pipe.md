# N26: every server died of SIGPIPE when its log reader exited

**Found by** two independent testers, which are models.

**Symptom.** When the process that read a node's or publisher's standard error exited, the next log line killed the server, without a drain.
An inherited disposition of "ignore", as under systemd, did not help.

**Cause.** The Go runtime raises SIGPIPE for EPIPE on descriptors 1 and 2, unless the program has called `signal.Notify` or `signal.Ignore` for it.

**Fix.** `node`, `publish`, `up` and `status --listen` call `signal.Notify`, which child processes do not inherit. Commands that print
a result still end at a closed pipe, as `segrelay topology | head` expects. The watchdog logs only after it has acted.

**Cost.** The lines that are written to the closed pipe are lost.

**Test.** `TestServersSurviveAClosedLogPipe` in `test/operations`.
