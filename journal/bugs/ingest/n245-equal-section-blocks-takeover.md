# N245: a second HLS encoder with an equal initialization section never took over

**Found by** a model, in seeded schedules for N180. It was reproduced on virtual time only.

**Symptom.** Two encoders with the same settings pushed under the same names. When the first stopped, the second's segments were withheld, because another encoder had supposedly replaced its section.

**Cause.** If the first encoder listed a segment between the second's section and its first playlist, the first used that upload. A file that the other process uses counted as not the second's.

**Fix.** A section that was uploaded again, with no other bytes since the earlier process began, belongs to both.

**Cost.** None.

**Test.** `TestSecondEncoderWithAnEqualSectionTakesOver` in `internal/ingest/hlspush`.
