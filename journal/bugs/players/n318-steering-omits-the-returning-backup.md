# N318: hls.js ended if its edge failed just after its backup had returned

**Found by** a tester, which is a model. It is a side effect of the fix of [K24](k24-shaka-silent-edge.md).

**Symptom.** Each edge crashed and returned once, and the home edge crashed again 1 s after the backup was ready. Default hls.js stopped in 3 of 3 runs, and in none of 4 at ea79850.

**Cause.** While the backup was down, every script's steering manifest omitted it for 5 s, although only Shaka Player needs that. hls.js then had no pathway left.

**Fix.** Only Shaka Player gets that manifest. Its first steering request names no pathway, and `RELOAD-URI` carries that fact as `segrelay-shaka=1`, because the edge's session state does not survive a restart.

**Tests.** `TestSteeringOfAScriptListsNoFailedBackup` in `internal/delivery` now tells the players apart. The tester's script passed twice with crashes and twice with drains, and `TestDefaultPlayersSurviveCrashesOfTheirEdgesInTurn` passed once.

**Cost.** An edge of ea79850 drops the parameter. A Shaka Player session that began before the upgrade therefore lacks K24's fix, as a tester confirmed. The opposite default would expose such sessions of hls.js to this bug, which ea79850 does not have.
