package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// ByteSize is a number of bytes, written as 512KiB, 64MiB, 2GiB, 64MB or a plain integer.
type ByteSize int64

// Binary multiples of a byte.
const (
	KiB ByteSize = 1 << 10
	MiB ByteSize = 1 << 20
	GiB ByteSize = 1 << 30
)

// BitRate is a number of bits per second, written as 800Mbps, 2.5Gbps or 0.
type BitRate int64

type unit struct {
	suffix string
	factor int64
}

func listByteUnits() []unit {
	return []unit{{"GiB", 1 << 30}, {"GB", 1e9}, {"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"kB", 1e3}, {"KB", 1e3}, {"B", 1}, {"", 1}}
}

func listBitRateUnits() []unit {
	return []unit{{"Gbps", 1e9}, {"Mbps", 1e6}, {"kbps", 1e3}, {"Kbps", 1e3}, {"bps", 1}}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	value, ok := parseQuantity(string(text), listByteUnits())
	if !ok {
		return fmt.Errorf("expected a size such as 512KiB, 64MiB or 2GiB, got %q", text)
	}
	*s = ByteSize(value)
	return nil
}

func (s ByteSize) String() string { return formatQuantity(int64(s), listByteUnits()) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *BitRate) UnmarshalText(text []byte) error {
	value, ok := parseQuantity(string(text), listBitRateUnits())
	if !ok {
		return fmt.Errorf("expected a bit rate such as 800Mbps or 2.5Gbps, or 0, got %q", text)
	}
	*r = BitRate(value)
	return nil
}

func (r BitRate) String() string { return formatQuantity(int64(r), listBitRateUnits()) }

// parseQuantity matches suffixes case-sensitively, because MBps and Mbps differ by a factor of 8.
func parseQuantity(text string, units []unit) (int64, bool) {
	if text == "0" {
		return 0, true
	}
	suffix := strings.TrimLeft(text, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(text, suffix), 64)
	for _, candidate := range units {
		if err == nil && candidate.suffix == strings.TrimSpace(suffix) {
			value := math.Round(number * float64(candidate.factor))
			return int64(value), value < 1<<53 && (candidate.factor > 1 || value == number)
		}
	}
	return 0, false
}

func formatQuantity(value int64, units []unit) string {
	for _, candidate := range units {
		if value != 0 && value%candidate.factor == 0 {
			return strconv.FormatInt(value/candidate.factor, 10) + candidate.suffix
		}
	}
	return "0"
}
