# N226: two HLS encoders that started together were taken for one

**Found by** a model, in seeded schedules for N180. An independent tester, which is a model, had suspected it for parts. It was reproduced on virtual time only.

**Symptom.** Two encoders with the same names started within 1.5 segments. Segments had the other's initialization section, or parts of both. 174 of 600 schedules with starts up to 3 s apart failed.

**Cause.** The second section replaced the first before its use, so the processes seemed to have equal files. One encoder's body made the other's playlist look restarted. A part could come from either.

**Fix.** The rules of N180 also apply to processes with equal files once they are known to overlap. A section that has replaced an unused one within a segment waits for the second segment, and is withheld if two bodies follow. A playlist that continues its process on time is no restart. A segment with a part that arrived twice is not joined from parts. The schedules also found a nil dereference when a third process ended a tie, which is fixed.

**Cost.** Two encoders with parts or different files that stay within 0.75 segments of each other publish nothing until one stops, and may then need a restart (N255). `problems` says so. An encoder with equal files that resumes exactly at its replacement's number can still have a few segments published among the other's.

**Test.** `TestEncodersThatStartTogetherGetNoOtherSection` in `internal/ingest/hlspush`. All 200 schedules of one larger run passed.
