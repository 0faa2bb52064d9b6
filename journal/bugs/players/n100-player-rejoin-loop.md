# N100: the segrelay player joined once a second if it could not decode the stream

**Found by** independent testers, which are models.

**Symptom.** With AC-3 in Chromium, one browser made 30 joins in 30 s, counted as four viewers, and showed "Reconnecting."

**Cause.** Every fatal error led to a new join, and only failed joins were spaced.

**Fix.** A codec error gives the state `unsupported`, and a new attempt after 5 minutes. For other sessions that fail before they play, the interval doubles up to 30 s. There is no cost.

**Test.** `TestWatchPageNamesAnUnsupportedCodecAndJoinsRarely` in `test/players`.
