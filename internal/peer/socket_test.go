package peer

import "testing"

func TestOnlySlowLinksGetSmallFrames(t *testing.T) {
	for bitsPerSecond, expected := range map[float64]int{0: 0, 1e5: 8 << 10, 20e6: 16 << 10, 200e6: 128 << 10, 1e9: 0, 1e20: 0} {
		if actual := computeTurnSize(bitsPerSecond / 8); actual != expected {
			t.Errorf("%g bit/s: expected %d, got %d", bitsPerSecond, expected, actual)
		}
	}
}
