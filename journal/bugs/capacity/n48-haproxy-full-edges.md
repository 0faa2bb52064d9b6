# N48: the documented HAProxy gave no `Retry-After` and no CDN overflow

**Found by** independent testers, which are models.

**Symptom.** With every edge full, 20 of 20 joins got HAProxy's own 503.

**Cause.** Joins went only to servers that pass `/healthz`, which a full edge fails.

**Fix.** If none passes, joins go to the backend that checks `/livez`. That backend now also stores the session of a join that is admitted, and gives joins their longer timeout.
There is no cost.

**Test.** `TestDocumentedHAProxyLetsFullEdgesAnswerJoins` in `test/routing`, which reads the configuration from the manual.
