# W12: the documented container command ran no watchdog

**Found by** independent testers, which are models.

**Symptom.** The `docker run` command in the manual lacked `--supervised`, `--init` and `--restart always`. A later section named them, but an operator who copied
the command got an edge whose hang freezes players for 10 s, and which nothing restarted.

**Fix.** The command has all three. It was not run, because the test machines have no container runtime.

The rest of this limit is unavoidable: a player that knows one host name can reach another edge only through that name.
