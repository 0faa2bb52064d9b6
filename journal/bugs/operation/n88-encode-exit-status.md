# N88: `segrelay encode` exited with 0 when a whole stream was refused

**Found by** independent testers, which are models.

**Symptom.** With two streams of which the publisher allowed one, it logged warnings and exited with 0.

**Cause.** It failed only if no segment of any stream was accepted.

**Fix.** It fails, and names the renditions, if every upload of some rendition failed. There is no cost.

**Test.** `TestEncodeFailsIfEveryUploadOfARenditionIsRefused` in `cmd/segrelay`.
