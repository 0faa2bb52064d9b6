# N127: a page reload ended the session of another device

**Found by** independent testers, which are models.

**Symptom.** With a limit of two and 6 s segments behind HAProxy, a browser reloaded its page while a blocking reload was held, and a television got 403.

**Cause.** A session counted as playing for as long as its last request was held. A proxy keeps that request open after the client has left.

**Fix.** For the limit, a session's period ends with the arrival of its last request. There is no cost.

**Test.** `TestHeldRequestOfAReloadedPageIsNoOverlap` in `internal/audience`. The tester's script passes in both modes.
