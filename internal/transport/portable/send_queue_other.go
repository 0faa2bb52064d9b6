//go:build !linux && !darwin

package portable

import "errors"

func countUndeliveredBytes(int) (int, error) { return 0, errors.ErrUnsupported }
