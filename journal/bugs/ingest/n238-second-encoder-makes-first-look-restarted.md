# N238: a second encoder's first upload made the first encoder look restarted

**Found by** `TestPromisesHoldOverRandomBroadcasts` with seed 4.

**Symptom.** A second encoder began under the same names at the moment of one of the first encoder's early uploads. One segment of the first was lost. On virtual time, 51 of 300 such schedules failed, the three that were read with the wrong initialization section.

**Cause.** Once one rendition had shown a restart, any changed body in another's playlist counted as a restart too. The second encoder's first body has the name of an entry that the first still lists.

**Fix.** A playlist that advances counts as restarted only if most of its known entries were uploaded again. The same seed then lost a segment that the fix of N180 was holding when the second encoder appeared. Such a segment is now published.

**Cost.** None found.

**Test.** `TestSecondEncoderThatUploadsAtTheSameTimesReplacesTheFirstWithoutALoss` and `TestSegmentThatIsHeldWhenTheEncoderRestartsIsPublished` in `internal/ingest/hlspush`. All 300 schedules pass.
