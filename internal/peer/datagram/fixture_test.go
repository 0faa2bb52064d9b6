package datagram

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/packetline"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// referenceBurstSize is one second of the reference load.
	referenceBurstSize = 1_425_000
	wireOverhead       = 28 + 38
)

// simulatedRoute is one direction of a seeded packet network on virtual time.
type simulatedRoute struct {
	destination *Conn
	scheduled   chan struct{}
	closed      chan struct{}

	mu      sync.Mutex
	line    *packetline.Line
	packets packetline.Queue
	// crossTraffic, if set, shares line.
	crossTraffic *cubicFlows
	// filter, if set, returns the packets that replace one.
	filter func(packet []byte) [][]byte
}

func (r *simulatedRoute) sendBatch(batch []byte, packetSize int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.crossTraffic != nil {
		r.crossTraffic.advance(r.line, r.destination.getTime())
	}
	for sent := range slices.Chunk(bytes.Clone(batch), packetSize) {
		packets := [][]byte{sent}
		if r.filter != nil {
			packets = r.filter(sent)
		}
		for _, packet := range packets {
			if arrivesAt, isDelivered := r.line.Transmit(len(packet)+wireOverhead, r.destination.getTime()); isDelivered {
				r.packets.Add(packet, arrivesAt)
			}
		}
	}
	wakeup.Send(r.scheduled)
}

func (r *simulatedRoute) close() { close(r.closed) }

func (r *simulatedRoute) configure(change func(*simulatedRoute)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r)
}

// deliverPackets delivers in batches, as a network card does.
func (r *simulatedRoute) deliverPackets() {
	const interruptInterval = 200 * time.Microsecond
	for {
		delay := time.Hour
		r.mu.Lock()
		due := slices.Collect(r.packets.TakeArrived(r.destination.getTime()))
		if arrivesAt, hasPacket := r.packets.GetNextArrival(); hasPacket {
			delay = max(arrivesAt-r.destination.getTime(), interruptInterval)
		}
		r.mu.Unlock()
		for _, packet := range due {
			r.destination.receiveBatch(packet.Data, len(packet.Data), time.Now(), nil)
		}
		select {
		case <-time.After(delay):
		case <-r.scheduled:
		case <-r.closed:
			return
		}
	}
}

// newDelayedPipe stands for a TCP connection without loss, and with a window of 64 writes.
func newDelayedPipe(delay time.Duration) (first, second net.Conn) {
	first, firstInner := net.Pipe()
	second, secondInner := net.Pipe()
	forward := func(source, destination net.Conn) {
		type delayedWrite struct {
			data      []byte
			arrivesAt time.Time
		}
		queue := make(chan delayedWrite, 64)
		go func() {
			defer destination.Close()
			for written := range queue {
				time.Sleep(time.Until(written.arrivesAt))
				destination.Write(written.data)
			}
		}()
		defer close(queue)
		for buffer := make([]byte, 1<<17); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			queue <- delayedWrite{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}
	go forward(firstInner, secondInner)
	go forward(secondInner, firstInner)
	return first, second
}

// fixture is a started connection. The server sends.
type fixture struct {
	server, client                 *Conn
	downstream, upstream           *simulatedRoute
	serverCounters, clientCounters Counters
	delay                          time.Duration
	random                         *rand.ChaCha8
}

func newLongProfile(roundTripTime time.Duration, lossProbability float64) packetline.Profile {
	return packetline.Profile{Delay: roundTripTime / 2, BitsPerSecond: 1e9, QueueLimit: 100 * time.Millisecond, LossProbability: lossProbability}
}

func newFixture(t *testing.T, profile packetline.Profile, seed uint64) *fixture {
	serverSocket, clientSocket := newDelayedPipe(profile.Delay)
	f := &fixture{server: NewConn(serverSocket), client: NewConn(clientSocket), delay: profile.Delay, random: rand.NewChaCha8([32]byte{byte(seed)})}
	newRoute := func(destination *Conn, seed uint64) *simulatedRoute {
		created := &simulatedRoute{destination: destination, line: packetline.New(profile, seed), scheduled: make(chan struct{}, 1), closed: make(chan struct{})}
		go created.deliverPackets()
		return created
	}
	f.downstream, f.upstream = newRoute(f.client, 2*seed), newRoute(f.server, 2*seed+1)
	var secret Secret
	f.random.Read(secret[:])
	link := Link{RoundTripTime: 2 * profile.Delay, PacketSize: 1448}
	f.server.Prepare(&f.serverCounters)
	f.client.Prepare(&f.clientCounters)
	testutil.Must(t, f.server.start(secret, false, link, f.downstream))
	testutil.Must(t, f.client.start(secret, true, link, f.upstream))
	go io.Copy(io.Discard, f.server)
	t.Cleanup(func() {
		f.server.Close()
		f.client.Close()
		time.Sleep(2 * lingerTimeout)
	})
	return f
}

// sendBursts writes count bursts of size bytes, one per interval, and checks each byte that arrives. It returns the
// ascending times that the bursts took beyond the propagation delay.
func (f *fixture) sendBursts(t *testing.T, count, size int, interval time.Duration) (delays []time.Duration) {
	t.Helper()
	template := make([]byte, size+count)
	f.random.Read(template)
	startedAt := time.Now()
	go func() {
		for index := range count {
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * interval)))
			for records := range slices.Chunk(template[index:index+size], 256<<10) {
				if _, err := f.server.Write(records); err != nil {
					return
				}
			}
		}
	}()
	received := make([]byte, size)
	for index := range count {
		f.client.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(f.client, received); err != nil || !bytes.Equal(received, template[index:index+size]) {
			t.Fatalf("burst %d: expected the written bytes, got others and the error %v", index, err)
		}
		delays = append(delays, time.Since(startedAt)-time.Duration(index)*interval-f.delay)
	}
	time.Sleep(time.Until(startedAt.Add(time.Duration(count) * interval)))
	slices.Sort(delays)
	return delays
}

func (f *fixture) usesUDP() bool {
	_, usesUDP := f.server.GetState()
	return usesUDP
}

func (f *fixture) getRate() float64 {
	f.server.mu.Lock()
	defer f.server.mu.Unlock()
	return f.server.sender.controller.rate
}

// newRecord returns a TLS record with body.
func newRecord(body []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(body))), body...)
}
