package players

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// Without a backup pathway, hls.js has no level without an error after the second 410.
func TestHLSJSWithoutABackupContinuesWhenVariantsRestartInTurn(t *testing.T) {
	runInParallel(t)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 1}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	stopFunctions := map[string]func(os.Signal){}
	startVariant := func(name string) {
		stopFunctions[name] = startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=r=10 -c:v libx264 -preset ultrafast -tune zerolatency -g 10 "+
			map[string]string{"high": "-s 256x144 -b:v 300k", "low": "-s 128x72 -b:v 80k"}[name]+" -f flv "+rtmpURL+"/"+name))
	}
	startVariant("high")
	startVariant("low")
	joinURL := waitUntilListed(t, testCluster) + "?latency=normal"
	viewers := startViewers(t, joinURL, defaultHLSJS)
	observed := viewers[0]
	waitUntilPlaying(t, viewers)
	stopVariant := func(name string) {
		markEvent(viewers, "kill "+name)
		stopFunctions[name](os.Kill)
		time.Sleep(promisedDelay)
	}
	stopVariant("high")
	startVariant("high")
	time.Sleep(steadyDuration)
	waitUntilPlaying(t, viewers)
	stopVariant("low")

	var violation error
	testutil.WaitUntil(t, startTimeout, func() error {
		now, log := time.Now(), observed.formatLog(math.MaxInt)
		_, logSinceFault, _ := strings.Cut(log, "EVENT: kill low")
		if strings.Contains(logSinceFault, " 410 http") && strings.Contains(logSinceFault, "levelLoadError fatal") {
			violation = fmt.Errorf("%s has ended at a 410; its log ends:\n%s", observed.player.name, observed.formatLog(5))
			return nil
		}
		return observed.checkPlayback(now.Add(-steadyDuration), now, maxSteadyFreeze)
	})
	// A player that has stayed on the lower variant gets only one 410.
	testutil.ExpectIntermittentFailure(t, "N347", violation, boundByNewPlayer(t, joinURL, defaultHLSJS))
}
