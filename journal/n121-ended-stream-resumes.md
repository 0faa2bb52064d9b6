# N121: with two HLS encoders at one URL, an ended stream resumes

**Found by** independent testers, which are models.

**Open.** No fix was tried, and it has no test yet.

**Symptom.** `stream end` succeeded, and the stream then went live again.

**Cause, inferred from the code.** Not traced. A change between the two encoders may count as a restart.
