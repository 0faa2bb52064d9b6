# N9: a restart of the standby's publisher put an ended stream back on air

**Found by** independent testers, which are models.

**Symptom.** Both HLS encoders ran on after `stream end`. When the standby's publisher restarted, `EXT-X-ENDLIST` disappeared.

**Cause.** The standby did not persist the end, and dated its encoder from the first playlist that the new process received.

**Fix.** [The rule for ends](../ingest/n7-end-outlives-broadcast.md): the snapshot of every publisher tells whether its encoder precedes the end, and a resumed run is dated from the encoder's start.

**Tests.** `TestOperatorsEndSurvivesARestartOfTheStandby` in `internal/ingest/hlspush`.
