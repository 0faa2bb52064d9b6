# N87: `segrelay load` passed broken runs, and failed when the encoder stopped

**Found by** independent testers, which are models.

| Symptom | Cause | Fix |
|---|---|---|
| Another stream's bytes at `/join/final.m3u8` kept P1 | The expected stream came from the URL after redirects, and only from its `/live/` form | It comes from the requested URL, in every form. Viewers at edges and at a CDN now compare their bytes too |
| 40 of 50 joins got 503 without `Retry-After`, and P6 was kept | A failed join was only an error | Such a refusal breaks P6, as does a join that still fails after the maximum delay and never starts |
| A real encoder's restart broke P6 | Only a synthetic segment's upload time showed an outage | A discontinuity shows one, for as long as its dates jump or a takeover may last. A first version had no limit, and so excused a relay that hung at a discontinuity |
| An encoder that ended 8 s before `load` broke P6 | The run ended before any evidence of the stall's cause | Stalled viewers wait up to 75 s for the next segment or `EXT-X-ENDLIST` |

Exempting every final stall on an answering edge was rejected: a relay that freezes with status 200 looks the same. For that reason, an encoder that stops for good
without `EXT-X-ENDLIST` still fails the run.

**Cost.** A run that ends in a stall takes up to 75 s longer.

**Tests.** `verdict_test.go` and `long_outage_test.go` in `internal/loadgen/viewer`, on virtual time.
