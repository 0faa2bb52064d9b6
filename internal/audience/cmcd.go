package audience

import (
	"strconv"
	"strings"
)

// parseCMCD returns the buffer length and the buffer starvation flag of a list of Common Media Client
// Data (CTA-5004), which may be percent-encoded. bufferMilliseconds is -1 if it is absent. It does not allocate.
func parseCMCD(list string) (bufferMilliseconds int, hasStarved bool) {
	comma, equals := ",", "="
	if strings.Contains(list, "%3D") && !strings.Contains(list, "=") {
		comma, equals = "%2C", "%3D"
	}
	bufferMilliseconds = -1
	for member := range strings.SplitSeq(list, comma) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(member), equals); key {
		case "bs":
			hasStarved = value == ""
		case "bl":
			// Version 2 sends a list such as (3000;v 2900;a).
			value = strings.TrimPrefix(strings.TrimPrefix(value, "("), "%28")
			digits := value[:len(value)-len(strings.TrimLeft(value, "0123456789"))]
			if parsed, err := strconv.Atoi(digits); err == nil {
				bufferMilliseconds = parsed
			}
		}
	}
	return bufferMilliseconds, hasStarved
}
