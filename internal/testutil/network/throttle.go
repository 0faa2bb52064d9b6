package network

// StartThrottle leaves share of the time of each CPU of s to all other processes, until the caller calls stop. It needs root.
func (s CPUSet) StartThrottle(share float64) (stop func(), err error) {
	throttle, err := startSubprocess(s.BuildPrefix(), task{CPUs: s, CPUShare: share})
	return throttle.kill, err
}
