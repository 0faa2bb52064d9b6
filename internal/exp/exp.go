// Package exp selects experimental variants by the environment variable EXP.
package exp

import (
	"os"
	"slices"
	"strings"
)

// IsSet reports whether the comma-separated EXP contains name.
func IsSet(name string) bool { return slices.Contains(strings.Split(os.Getenv("EXP"), ","), name) }
