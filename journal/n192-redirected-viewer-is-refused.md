# N192: a redirected viewer gets 410 for the variant that it is playing

**Open.** Found by the long promise check, with seeds 27001 and 27004.

**Symptom.** During a rolling restart at the reference bitrates, a viewer received a segment, was redirected to another edge, and got `410 switch-held` there for the same variant. It continued with a lower one.
With seed 27001 and `SEGRELAY_SECONDS=60`, three binaries ran side by side on ten cores each: ea79850 had no such refusal, 30f4e41 had 3, and 4241b4c without the `coverage` call had 9. It is therefore a regression, and not one of N126.

**Cause,** inferred and not traced. The target still has an active session, which the viewer's audio keeps, so the video counts as an upward switch. Since the fix of N23, switches may not use the reserve, and those edges had no other room.

**Failed attempt.** The change of [N191](n191-stale-variant-refuses-viewer.md) left 9 refusals. A redirect could tell the target which variant the viewer plays; that has not been tried.

In one of these runs a join also lacked the variant 720p once, at the end of the restarts. That was not traced.

**Test.** `TestRedirectedViewerKeepsItsVariantWhereItsSessionIsStillActive` in `internal/delivery`, an expected failure of the inferred cause.
