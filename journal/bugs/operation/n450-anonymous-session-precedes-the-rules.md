# N450: a restarted edge adopted an anonymous session before it had the access rules

**Found by** an independent check (a model), by reading, and reproduced with real processes.

**Symptom.** A viewer joined a free stream, which then got a JWT requirement. An edge with an outdated file restarted, and the viewer's request reached it before its parent's first message.
The edge served that viewer from then on. Any number of tokens from the free period could do so, within `session_lifetime`.

**Cause.** The edge had no rules yet, so it adopted the token. A known session is not verified again, which is what lets earlier sessions continue.

**Fix.** A session that is adopted while the node lacks the stream is checked against the rules at each request, until the stream has arrived. The [rules precede the media](../../design/operation/access-rules.md).
Holding such requests until the revocations are complete was rejected: a free stream would then depend on the origins' quorum.

A relay also read its topics before it built its catalog, so one announcement could name a stream without its rules. It now reads them afterwards. That race was found by reading, and has no test.

**Tests.** `TestAnonymousSessionThatPrecedesTheRulesIsRefused` in `internal/delivery`, and `TestRestartedEdgeWithAnOutdatedFileAdoptsNoAnonymousSession` in `test/admission`.
