package transport

import "time"

// PathSampleInterval is how often TCP_INFO is read for a connection that has unacknowledged bytes.
const PathSampleInterval = time.Second / 16

// Path is what TCP has measured of a connection. The portable engine reports zeros.
type Path struct {
	// MinRoundTripTime is the lowest round-trip time. RoundTripTime is the smoothed one, with queueing.
	MinRoundTripTime, RoundTripTime time.Duration
	// DeliveryRate is TCP's latest sample, and PeakDeliveryRate the highest that was read on the
	// connection, in bytes a second.
	DeliveryRate, PeakDeliveryRate int64
	// PacketBytes is the maximum segment size.
	PacketBytes int
	// IsApplicationLimited means that DeliveryRate is only a lower bound, because the sender ran out of data.
	IsApplicationLimited bool
}

// Delivery is the measurement of one response.
type Delivery struct {
	// IsComplete means that the peer acknowledged the last byte. Otherwise the response was aborted.
	IsComplete bool
	BodyBytes  int
	// DueAt is Result.DueAt. The response was late if EndedAt is after it.
	DueAt time.Time
	// ReadyAt is when the handler returned the response.
	ReadyAt time.Time
	// StartedAt and WrittenAt are when its first and last bytes were written to the socket. The time from
	// ReadyAt to StartedAt is the wait for the CPU and the send rate.
	StartedAt, WrittenAt time.Time
	// EndedAt is the time of the last acknowledgement or of the abort. The portable engine reports WrittenAt.
	EndedAt time.Time
	// RetransmittedBytes counts the connection's retransmissions since its previous Delivery.
	RetransmittedBytes int64
	Path               Path
}

// DeliveryObserver receives the measurements of responses.
type DeliveryObserver interface {
	// ObserveDelivery must not block. It is called about PathSampleInterval after delivery.EndedAt at
	// the latest, so the viewer's next request may reach the handler first.
	ObserveDelivery(delivery Delivery)
}
