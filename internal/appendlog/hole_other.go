//go:build !linux

package appendlog

import (
	"errors"
	"os"
)

func punchHole(*os.File, extent) error { return errors.ErrUnsupported }
