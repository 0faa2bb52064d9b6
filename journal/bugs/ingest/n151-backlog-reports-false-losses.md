# N151: queued uploads were reported as lost although they were published

**Found by** an independent tester, which is a model.

**Symptom.** After each restart behind a held socket, `problems` said that a segment was listed but not uploaded. The origin listed it.

**Cause.** As in N152, the queued connections were served concurrently. The path of the report was not traced.

**Fix, cost and test.** Those of N152. The reproduction with ffmpeg then had no false report in six restarts.
