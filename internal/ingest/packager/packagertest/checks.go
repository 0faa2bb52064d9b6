package packagertest

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// CheckParts applies the rules that hold for any input to one rendition. isRegular adds those for input without loss.
func CheckParts(parts []sequencer.Media, isRegular bool) error {
	var previous sequencer.Media
	var segmentStart, partTarget time.Duration
	for index, part := range parts {
		expectedIndex := 0
		if previous.HasMoreParts {
			expectedIndex = previous.Part + 1
		}
		if part.Part == 0 {
			segmentStart = part.Start
		}
		switch {
		case part.Part != expectedIndex:
			return fmt.Errorf("part %d has index %d, expected %d", index, part.Part, expectedIndex)
		case part.IsAbsent:
		case part.Duration > part.PartTarget || part.Duration < 0 || part.Duration == 0 && (part.HasMoreParts || part.Part == 0):
			return fmt.Errorf("part %d lasts %s with a target of %s", index, part.Duration, part.PartTarget)
		case (part.Start + part.Duration - segmentStart).Round(time.Second) > part.TargetDuration:
			return fmt.Errorf("part %d extends its segment beyond the target duration of %s", index, part.TargetDuration)
		case part.HasMoreParts && !part.IsIndependent && part.Duration < part.PartTarget*85/100:
			return fmt.Errorf("part %d lasts %s, under 85%% of %s", index, part.Duration, part.PartTarget)
		case partTarget > 0 && part.PartTarget != partTarget:
			return fmt.Errorf("part %d changes the part target from %s to %s", index, partTarget, part.PartTarget)
		case !isRegular:
		case part.Part == 0 && !part.IsIndependent:
			return fmt.Errorf("part %d starts a segment without a keyframe", index)
		case index > 0 && part.Start != previous.Start+previous.Duration:
			return fmt.Errorf("part %d starts at %s, expected %s", index, part.Start, previous.Start+previous.Duration)
		}
		previous, partTarget = part, max(partTarget, part.PartTarget)
	}
	if previous.HasMoreParts {
		return fmt.Errorf("the last segment is open after part %d", previous.Part)
	}
	return nil
}

// CheckOutput applies CheckParts to each rendition, and parses the attributes. All sources must be closed.
func (r *Recorder) CheckOutput() error {
	if len(r.Media) == 0 {
		return nil
	}
	for _, entry := range r.Multivariant.Entries {
		if _, err := playlist.ParseAttributes(entry.Attributes); err != nil {
			return err
		}
		if err := CheckParts(r.Media[entry.Rendition], false); err != nil {
			return fmt.Errorf("rendition %s: %w", entry.Rendition, err)
		}
	}
	return nil
}
