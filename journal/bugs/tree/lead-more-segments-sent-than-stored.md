# Lead: parents that hang count more segments sent than their children stored

**Found by** an independent tester, which is a model, with a difference of up to 1.7%. Refuted as a second fetch in one run.

Six edges followed four renditions while their two regionals were stopped in turn, four times for 3.3 s.

| Counter | Sum |
|---|---|
| Sent by the regionals | 1,156 |
| Begun by the edges | 1,152 |
| Stored by the edges | 1,152 |
| Retries that the edges counted | 52 |

Each edge began exactly as many bodies as it stored. By the code, the other four were written by a resumed parent to requests that its children had cancelled and counted as retries, before it read the cancellations.
[The guarantees](../../../docs/guarantees.md#p7-one-fetch) describe that difference. Nothing was changed.
