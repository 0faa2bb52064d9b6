package datagram

import (
	"math"
	"slices"
	"time"
)

const (
	never time.Duration = math.MaxInt64

	// A pause of maxTrainGap ends a train, and so does maxTrainDuration.
	maxTrainGap, maxTrainDuration = 3 * time.Millisecond, 50 * time.Millisecond
	// calibrationCount trains of padding, one per round trip, find the rate of a new connection. A fallback parent,
	// which has sent no media, can then send its first segment at that rate.
	calibrationCount, calibrationLength = 3, 64
	// pingBackoffFactor multiplies the interval of the pings that follow the last packet until it is acknowledged.
	pingBackoffFactor = 3
	// tcpRetention is how long after a change to TCP its bytes are kept. If UDP works by then, they are sent on it
	// too, because TCP may take seconds to leave slow start.
	tcpRetention = 2 * time.Second
	// A write waits while the unsent bytes would take more than backlogDuration, so that HTTP/2 can still interleave its streams.
	backlogDuration = 4 * time.Millisecond
	minBacklogSize  = 32 << 10
)

var padding [maxPacketSize]byte

// sender sends one direction of the stream. It does no I/O and reads no clock.
type sender struct {
	counters   *Counters
	symbolSize int
	buffer     streamBuffer
	// The receiver has every byte below acknowledgedEnd, and gets every byte below tcpEnd without UDP's help.
	writtenEnd, acknowledgedEnd, tcpEnd uint64

	flight
	path       pathState
	controller rateController
	loss       lossModel
	// isAddressKnown is false until a server has had an authentic packet. The owner sets it.
	isAddressKnown bool

	// trains are those without a final report, oldest first. The last has the number trainNumber.
	trains                []*train
	trainNumber           uint16
	remainingCalibrations int
	// sentAt is the time of the last frame, trainSentAt that of the last in a train, and echo the highest that was acknowledged.
	sentAt, trainSentAt, echo time.Duration
	pingAt, pingInterval      time.Duration
}

func newSender(link Link, counters *Counters) *sender {
	return &sender{
		counters: counters, symbolSize: link.PacketSize - packetOverhead - frameHeaderSize, path: pathState{roundTripTime: link.RoundTripTime},
		controller: newRateController(), remainingCalibrations: calibrationCount,
	}
}

func (s *sender) getPacketSize() int { return s.symbolSize + frameHeaderSize + packetOverhead }

// isWritable reports whether the backlog has room for a write of any size.
func (s *sender) isWritable() bool {
	if !s.path.isUsable {
		return s.writtenEnd-s.tcpEnd < minBacklogSize
	}
	return float64(s.writtenEnd-s.nextOffset) < max(s.controller.rate*backlogDuration.Seconds(), minBacklogSize)
}

func (s *sender) write(data []byte, now time.Duration) {
	if s.acknowledgedEnd == s.writtenEnd {
		s.path.heardAt, s.path.progressAt = now, now
	}
	s.noteBacklog(now)
	s.buffer.writeAt(data, s.writtenEnd)
	s.writtenEnd += uint64(len(data))
}

func (s *sender) noteBacklog(now time.Duration) {
	if s.current == nil && len(s.lost) == 0 && s.nextOffset == s.writtenEnd {
		s.path.drainedAt = now
	}
}

// takeTCPBytes appends at most maxSize bytes that TCP must carry to destination, and returns their offset too.
func (s *sender) takeTCPBytes(destination []byte, maxSize int, now time.Duration) ([]byte, uint64) {
	if s.path.isUsable {
		return destination, s.tcpEnd
	}
	taken := span{s.tcpEnd, min(s.writtenEnd, s.tcpEnd+uint64(maxSize))}
	destination, s.tcpEnd = s.buffer.appendSpan(destination, taken), taken.end
	if now-s.path.changedAt > tcpRetention || s.tcpEnd-s.buffer.start > sendWindow {
		s.buffer.discardBefore(s.tcpEnd)
	}
	return destination, taken.start
}

// changeToTCP gives TCP everything that is not acknowledged.
func (s *sender) changeToTCP(isOverloaded bool, now time.Duration) {
	s.path.markUnusable(isOverloaded, now)
	s.flight, s.trains = flight{}, nil
	if isOverloaded { // The rate will be outdated after the rest.
		s.controller, s.remainingCalibrations = newRateController(), calibrationCount
	}
}

// appendFrame appends the frame that is due. If none is, it returns the time of the next call, unless a write or an acknowledgement comes first.
func (s *sender) appendFrame(destination []byte, now time.Duration) (extended []byte, wakeAt time.Duration) {
	wakeAt = s.checkPath(now)
	if !s.path.isUsable {
		return s.appendProbe(destination, now)
	}
	if s.isCalibrationDue() {
		header := s.addToTrain(true, now)
		header.kind, header.payload = kindPadding, padding[:s.symbolSize]
		s.trains[len(s.trains)-1].byteCount += s.symbolSize
		return header.appendTo(destination), now
	}
	symbolAt := s.advanceBlock(now)
	if sendAt := s.controller.getSendTime(); symbolAt <= now && sendAt <= now {
		extended = s.appendSymbol(destination, s.addToTrain(false, now))
		size := len(extended) - len(destination) + packetOverhead
		s.controller.spend(size, now)
		s.trains[len(s.trains)-1].byteCount += size
		return extended, now
	} else if symbolAt <= now {
		if symbolAt = sendAt; len(s.trains) > 0 {
			s.trains[len(s.trains)-1].isPaced = true
		}
	}
	if s.acknowledgedEnd == s.writtenEnd && len(s.trains) == 0 {
		return destination, min(wakeAt, symbolAt)
	}
	if now < s.pingAt {
		return destination, min(wakeAt, symbolAt, s.pingAt)
	}
	s.pingInterval = max(min(s.pingInterval*pingBackoffFactor, s.path.roundTripTime/2), reorderWindow)
	s.sentAt, s.pingAt = now, now+s.pingInterval
	return frame{kind: kindPing, sentAt: now}.appendTo(destination), now
}

// checkPath changes to TCP if UDP has missed a deadline, and otherwise returns the next one.
func (s *sender) checkPath(now time.Duration) time.Duration {
	if !s.path.isUsable || s.acknowledgedEnd == s.writtenEnd && len(s.trains) == 0 {
		return never
	}
	if s.noteBacklog(now); s.acknowledgedEnd == s.writtenEnd {
		s.path.progressAt = now
	}
	silenceAt, overloadAt := s.path.getSilenceDeadline(), s.path.getOverloadDeadline()
	if now >= min(silenceAt, overloadAt) {
		s.changeToTCP(now < silenceAt, now)
		s.counters.Fallbacks.Add(1)
	}
	return min(silenceAt, overloadAt)
}

func (s *sender) appendProbe(destination []byte, now time.Duration) (extended []byte, wakeAt time.Duration) {
	if !s.isAddressKnown {
		return destination, never
	}
	if now < s.path.probeAt {
		return destination, s.path.probeAt
	}
	s.path.recordProbe(now)
	s.sentAt = now
	return frame{kind: kindPing, sentAt: now, payload: padding[:s.symbolSize]}.appendTo(destination), now
}

// isCalibrationDue reports whether a calibration train is incomplete, or may start because no other is under way.
func (s *sender) isCalibrationDue() bool {
	if index := slices.IndexFunc(s.trains, func(sent *train) bool { return sent.isCalibration }); index >= 0 {
		return s.trains[index].sentCount < calibrationLength
	}
	return s.remainingCalibrations > 0 && s.current == nil
}

// addToTrain counts a packet, and returns a frame with its time and train.
func (s *sender) addToTrain(isCalibration bool, now time.Duration) frame {
	// At a low rate, the pacer itself makes pauses.
	hasPaused := now-max(s.trainSentAt, s.controller.getSendTime()) >= maxTrainGap
	if len(s.trains) == 0 || !s.trains[len(s.trains)-1].isOpen(isCalibration, hasPaused, now) {
		s.trainNumber++
		s.trains = append(s.trains, &train{
			firstSentAt: now, followsPrevious: !hasPaused, isCalibration: isCalibration, report: trainReport{train: s.trainNumber},
		})
		if isCalibration {
			s.remainingCalibrations--
		}
	}
	last := s.trains[len(s.trains)-1]
	last.lastSentAt, last.sentCount = now, last.sentCount+1
	s.sentAt, s.trainSentAt, s.pingAt, s.pingInterval = now, now, now+reorderWindow, reorderWindow
	return frame{sentAt: now, train: s.trainNumber}
}

// isOpen reports whether the next packet belongs to t.
func (t *train) isOpen(isCalibration, hasPaused bool, now time.Duration) bool {
	if isCalibration || t.isCalibration {
		return isCalibration == t.isCalibration
	}
	return !hasPaused && (now-t.firstSentAt < maxTrainDuration || t.sentCount < minTrainLength)
}

func (s *sender) receiveAcknowledgement(acknowledged acknowledgement, now time.Duration) {
	prefixEnd := acknowledged.received.getPrefixEnd()
	isOutdated := acknowledged.echo < s.echo || prefixEnd < s.acknowledgedEnd
	if isOutdated || acknowledged.echo > s.sentAt || prefixEnd > s.writtenEnd {
		return
	}
	if acknowledged.echo > s.echo {
		s.path.observeRoundTrip(now - acknowledged.echo)
	}
	if prefixEnd > s.acknowledgedEnd {
		s.path.progressAt = now
	}
	s.echo, s.path.heardAt, s.acknowledgedEnd, s.tcpEnd = acknowledged.echo, now, prefixEnd, max(s.tcpEnd, prefixEnd)
	if !s.path.isUsable && acknowledged.echo >= s.path.firstProbeAt {
		s.path.markUsable(now)
		s.nextOffset = s.buffer.start
	}
	s.resolveBlocks(acknowledged)
	s.resolveTrains(acknowledged, now)
	if s.current != nil {
		prefixEnd = min(prefixEnd, s.current.start) // Encoding needs the whole block.
	}
	s.buffer.discardBefore(prefixEnd)
}

func (s *sender) resolveTrains(acknowledged acknowledgement, now time.Duration) {
	s.trains = slices.DeleteFunc(s.trains, func(sent *train) bool {
		for _, report := range acknowledged.reports {
			if report.train == sent.report.train && report.packetCount <= sent.sentCount {
				sent.report = report
			}
		}
		isFinal := acknowledged.echo >= sent.lastSentAt+reorderWindow
		if isFinal {
			s.controller.observeTrain(sent, now)
			if !sent.hasExcessLoss() { // The remedy for congestion is a lower rate, not more repair symbols.
				s.loss.observeTrain(sent.sentCount, sent.sentCount-sent.report.packetCount, now)
			}
		}
		return isFinal
	})
}
