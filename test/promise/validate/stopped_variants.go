package validate

import (
	"regexp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// variantResumeTimeout is P5's bound on the time until an edge lists a variant that has resumed.
const variantResumeTimeout = 6 * time.Second

var omittedVariantPattern = regexp.MustCompile(`^multivariant playlist of \S+ lacks rendition \d+p:`)

// isOmissionOfStoppedVariant reports whether incident is a join without a video variant while an encoder supplies only some of
// them. Offering a variant of only gaps would keep most players from starting.
func isOmissionOfStoppedVariant(x *index, incident history.Incident) bool {
	return omittedVariantPattern.MatchString(incident.Message) && slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
		return fault.Detail == "without variants" && fault.Start <= incident.At && incident.At <= fault.End+variantResumeTimeout
	})
}
