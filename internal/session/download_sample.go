package session

import "github.com/segrelay/segrelay/internal/admission"

// downloadSample accumulates admission.Downloads. Most fields are sums of the sessions' reserved rates.
type downloadSample struct {
	// meanRate is computeMeanRate of the previous sample.
	meanRate float64

	timedRate, longRate, contendedRate, fastRate, equalizedRate float64
	// busyShare sums the shares of the time for which the sessions download.
	busyShare      float64
	contendedCount int
}

// computeMeanRate returns the harmonic mean of the downloads' rates.
func (d *downloadSample) computeMeanRate() float64 { return d.timedRate / max(d.busyShare, 1e-9) }

// addDownload takes the latest timed download of a session that has reserved rate.
func (d *downloadSample) addDownload(download *receiptState, rate float64) {
	if d.timedRate, d.busyShare = d.timedRate+rate, d.busyShare+rate/max(download.rate, 1); download.isLong {
		d.longRate += rate
	}
	if download.isLong && download.peakRate > 2*download.rate {
		d.contendedRate, d.contendedCount = d.contendedRate+rate, d.contendedCount+1
	}
	// On a full link the largest segments finish last, and so at about 1.25 times the mean rate.
	if download.peakRate > 1.75*d.meanRate {
		if d.fastRate += rate; download.rate < rateMargin*d.meanRate {
			d.equalizedRate += rate
		}
	}
}

// getDownloads takes the reserved rate of all sampled sessions.
func (d *downloadSample) getDownloads(totalRate float64) admission.Downloads {
	return admission.Downloads{
		AreLong:   d.longRate > minSlowedShare*totalRate,
		AreSlowed: d.contendedRate > max(minSlowedShare*d.timedRate, minBehindShare*totalRate) && d.contendedCount >= minSlowedCount,
		FastRate:  d.fastRate, EqualizedRate: d.equalizedRate,
	}
}
