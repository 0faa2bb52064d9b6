# N115: an RTMP ladder whose encoders restart in turn stays ended

**Found by** independent testers, which are models.

**Open.** No fix was tried, and it has no test yet.

**Symptom.** After `stream end`, each of two connections was restarted in turn, and all their media was discarded.

**Cause, inferred from the code.** A new connection joins the run that the other keeps alive, and `isRunEnded` judges by the start of that run.
