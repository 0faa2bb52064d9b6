package datagram

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAnyRepairSymbolsRestoreAsManySources(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		symbolSize := rapid.IntRange(1, 200).Draw(t, "symbolSize")
		expected := make([]byte, rapid.IntRange(1, maxSourceCount*symbolSize).Draw(t, "size"))
		source := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")})
		source.Read(expected)
		var buffer streamBuffer
		buffer.writeAt(expected, 0)
		encoded := block{span{0, uint64(len(expected))}, symbolSize}
		var frames []frame
		for index := range encoded.countSources() {
			symbol := encoded.getSource(index)
			frames = append(frames, frame{kind: kindSource, offset: symbol.start, payload: expected[symbol.start:symbol.end]})
		}
		for _, repair := range encoded.encode(&buffer, rapid.IntRange(0, maxRepairCount).Draw(t, "repairCount")) {
			frames = append(frames, frame{kind: kindRepair, blockSize: len(expected), repairIndex: repair.index, payload: repair.data})
		}
		restoring := newReceiver(new(Counters))
		for _, index := range rand.New(source).Perm(len(frames))[:encoded.countSources()] {
			restoring.receiveFrame(frames[index], false, 0)
		}
		actual := make([]byte, len(expected))
		if count := restoring.read(actual); !bytes.Equal(actual[:count], expected) {
			t.Fatalf("expected the %d bytes of the block, got %d others", len(expected), count)
		}
	})
}

func TestPacketIsOpenedOnceAndOnlyByTheOtherEnd(t *testing.T) {
	secret := Secret{connectionIDSize: 1}
	client, server := newPacketCipher(secret, true), newPacketCipher(secret, false)
	var packets [][]byte
	for range replayWindowSize + 3 {
		packets = append(packets, client.seal(make([]byte, packetHeaderSize+1)))
	}
	for _, step := range []struct {
		name       string
		opener     *packetCipher
		index      int
		isAccepted bool
	}{
		{"reflected", client, 1, false},
		{"first", server, 1, true},
		{"replayed", server, 1, false},
		{"a window ahead", server, replayWindowSize + 2, true},
		{"replayed from before the window", server, 1, false},
		{"reordered, in the slot of the first", server, replayWindowSize + 1, true},
		{"reordered and replayed", server, replayWindowSize + 1, false},
	} {
		if plaintext, _ := step.opener.open(bytes.Clone(packets[step.index])); (plaintext != nil) != step.isAccepted {
			t.Errorf("%s: expected acceptance to be %v", step.name, step.isAccepted)
		}
	}
}

func TestLargestAcknowledgementFitsTheSmallestPacket(t *testing.T) {
	largest := acknowledgement{reports: make([]trainReport, maxReportCount)}
	for index := range uint64(maxSpanCount) {
		largest.received.add(span{2 * index, 2*index + 1})
	}
	if size := len(largest.appendTo(nil)) + packetOverhead; size > minPacketSize {
		t.Errorf("expected at most %d bytes, got %d", minPacketSize, size)
	}
}

// FuzzFrames gives both halves of a busy connection any frames that an authenticated peer could send.
func FuzzFrames(f *testing.F) {
	source := frame{kind: kindSource, sentAt: 1, offset: 4, payload: []byte("data")}.appendTo(nil)
	repair := frame{kind: kindRepair, sentAt: 2, blockSize: 8, payload: []byte("code")}.appendTo(nil)
	acknowledged := acknowledgement{echo: 30e6, reports: []trainReport{{1, 60, 0, 0}}, received: spanSet{{0, 2000}, {4000, 9000}}}.appendTo(nil)
	f.Add(source, repair, acknowledged)
	f.Add(acknowledged, repair, source)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		counters, now := new(Counters), time.Millisecond
		receiving, sending := newReceiver(counters), newSender(Link{longRoundTrip, maxPacketSize}, counters)
		sending.path.markUsable(now)
		sending.write(make([]byte, 100_000), now)
		sendFrames := func() {
			for deadline := now + 40*time.Millisecond; now < deadline; {
				data, wakeAt := sending.appendFrame(nil, now)
				if len(data)+packetOverhead > maxPacketSize || len(data) == 0 && wakeAt <= now {
					t.Fatalf("at %v: got a frame of %d bytes and the next call at %v", now, len(data), wakeAt)
				}
				now = min(wakeAt, deadline)
			}
		}
		for _, data := range [][]byte{first, second, third} {
			sendFrames()
			if parsed, err := parseFrame(data); err == nil {
				if encoded := parsed.appendTo(nil); !bytes.Equal(encoded, data) {
					t.Fatalf("expected the encoding %x, got %x", data, encoded)
				}
				receiving.receiveFrame(parsed, false, now)
			} else if parsed, err := parseAcknowledgement(data); err == nil {
				sending.receiveAcknowledgement(parsed, now)
			}
			receiving.read(make([]byte, 100))
			if _, err := parseAcknowledgement(receiving.buildAcknowledgement().appendTo(nil)); err != nil {
				t.Fatal(err)
			}
		}
		sendFrames()
		if rate := sending.controller.rate; !(rate >= minRate && rate <= maxRate) {
			t.Fatalf("expected a rate from %v to %v, got %v", minRate, maxRate, rate)
		}
	})
}

func FuzzChunks(f *testing.F) {
	f.Add(slices.Concat(make([]byte, chunkHeaderSize-1), []byte{2, 'a', 'b'}, make([]byte, chunkHeaderSize)))
	f.Fuzz(func(t *testing.T, data []byte) {
		receiving := NewConn(net.Conn(nil))
		receiving.Prepare(nil)
		if err := receiving.readChunks(bytes.NewReader(data)); err == nil || receiving.receiver.read(make([]byte, len(data)+1)) > len(data) {
			t.Fatalf("expected an end and at most %d bytes, got the error %v", len(data), err)
		}
	})
}
