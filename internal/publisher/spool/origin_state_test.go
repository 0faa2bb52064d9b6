package spool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOtherEncoderOutlastsAnOutageOfTheOrigins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := &originLink{}
		origin.ctx, origin.cancel = context.WithCancel(t.Context())
		origin.cancel() // The client starts no request.
		client := &Client{ctx: origin.ctx, origins: []*originLink{origin}, streams: map[string]*stream{}}
		for index, step := range []struct {
			delay                time.Duration
			streamNames          []string
			isAnswered, expected bool
		}{
			{0, []string{"final"}, true, true}, {time.Second, nil, false, true}, {time.Minute, nil, false, true},
			{time.Second, nil, true, true}, {time.Second, nil, true, true}, {reconnectTimeout, nil, true, false}, {time.Second, nil, false, false},
		} {
			time.Sleep(step.delay)
			client.updateOtherEncoders(origin, step.streamNames, step.isAnswered)
			origin.status.Reachable = step.isAnswered
			if actual := client.WatchOrigins("final").HasOtherEncoder; actual != step.expected {
				t.Errorf("report %d: expected HasOtherEncoder %t, got %t", index, step.expected, actual)
			}
		}
	})
}

func TestWriterIsLostOnlyIfEveryOriginSaysSo(t *testing.T) {
	for _, isSecondReachable := range []bool{true, false} {
		client := &Client{streams: map[string]*stream{}}
		for _, isReachable := range []bool{true, isSecondReachable} {
			origin := &originLink{openStreams: map[string]bool{"final": false}, status: OriginStatus{Reachable: isReachable}}
			origin.ctx, origin.cancel = context.WithCancel(t.Context())
			origin.cancel() // The client starts no request.
			client.ctx, client.origins = origin.ctx, append(client.origins, origin)
		}
		if actual := client.WatchOrigins("final").IsWriterLost; actual != isSecondReachable {
			t.Errorf("the second origin answers: %t; got IsWriterLost %t, expected the same", isSecondReachable, actual)
		}
	}
}
