# N86: the segrelay player called 23 s old video `live`

**Found by** independent testers, which are models.

**Symptom.** A viewer who sought back or resumed during an encoder outage saw the state `live`.

**Cause.** `isBehind` was computed only when a playlist grew.

**Fix.** It is computed for each status, against the playlist's end plus the time since that last grew. Reporting `interrupted` first was rejected, because it would put a message over
video that still plays from the buffer during a short takeover. There is no cost.

**Test.** `TestWatchPageDoesNotCallRewoundVideoLiveInAnOutage` in `test/players`.
