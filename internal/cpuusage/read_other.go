//go:build !linux

package cpuusage

import "errors"

// Read fails, because it needs Linux's /proc.
func Read() (Usage, error) { return Usage{}, errors.ErrUnsupported }
