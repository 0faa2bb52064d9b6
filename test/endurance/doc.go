// Package endurance checks that resource use, delay and players' latency stay flat through an hour of
// real encoders, viewer churn and random faults:
//
//	SEGRELAY_LONG=1 go test -v -timeout 2h ./test/endurance [-duration 1h] [-seed 1]
package endurance
