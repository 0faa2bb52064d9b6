# Lead: inventories with CR line ends or an extra column were refused

**Found by** independent testers, which are models.

**Symptom.** Reproduced: a file with CR line ends was read as one row.

**Cause and fix.** `encoding/csv` ends a row only at LF, so line ends are normalized first. There is no cost.

An unknown column is still refused, with its name and the valid ones. Ignoring it would silently drop a misspelled `zone` or `neighbor`.

**Test.** `TestInventoryWithCarriageReturnsIsRead` in `internal/provision`.
