package zerocopy

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// Each send is interrupted by a full socket. Its part is then closed, the source is overwritten and
// other data is loaded, all before the receiver reads what the socket had accepted.
func TestSentBytesSurviveCloseAndOverwrite(t *testing.T) {
	sender, err := NewSender()
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	rapid.Check(t, func(t *rapid.T) {
		expected := make([]byte, rapid.OneOf(rapid.IntRange(1, PartBytes), rapid.Just(PartBytes)).Draw(t, "length"))
		_, _ = rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}).Read(expected) // It never fails.
		start := rapid.IntRange(0, len(expected)-1).Draw(t, "start")
		sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer closePair(sockets)
		load := func(data []byte) Part {
			part, err := Load(data)
			if err != nil {
				t.Fatal(err)
			}
			return part
		}
		for offset := start; offset < len(expected); {
			source := bytes.Clone(expected)
			part := load(source)
			count, err := sender.Send(sockets[0], part, offset, false)
			if isComplete := offset+count == len(expected); count == 0 || isComplete && err != nil || !isComplete && err != unix.EAGAIN {
				t.Fatalf("sending from offset %d: got count %d, error %v", offset, count, err)
			}
			part.Close()
			clear(source)
			load(source).Close()

			actual := make([]byte, count+1)
			readCount, err := unix.Read(sockets[1], actual)
			if err != nil || !bytes.Equal(actual[:readCount], expected[offset:offset+count]) {
				t.Fatalf("expected %d bytes from offset %d, got %d that differ, error %v", count, offset, readCount, err)
			}
			offset += count
		}
	})
}
