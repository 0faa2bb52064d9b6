package packagertest

import (
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

// Close ends the stream. The audio of Encode outlasts its video, so Close removes each report of that from Problems
// if its count equals the audio frames that the rendition lacks.
func (s *Sink) Close() error {
	const audioTrackID = 2
	err := s.source.Close(true, s.Now)
	writtenCount := len(slices.DeleteFunc(slices.Clone(s.Frames), func(frame packager.Frame) bool { return frame.Codec != packager.CodecAAC }))
	for rendition, parts := range s.Media {
		missingCount := writtenCount
		for _, part := range parts {
			var fragments fmp4.Parts
			_ = fragments.Unmarshal(part.Body) // A malformed part gives another count, which keeps the report.
			for _, fragment := range fragments {
				for _, track := range fragment.Tracks {
					if track.ID == audioTrackID {
						missingCount -= len(track.Samples)
					}
				}
			}
		}
		expected := fmt.Sprintf("test: the last %d audio frames of rendition %s were not published: they follow its last video segment", missingCount, rendition)
		s.Problems = slices.DeleteFunc(s.Problems, func(problem string) bool { return problem == expected })
	}
	return err
}
