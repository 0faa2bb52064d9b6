package sequencer

import "github.com/segrelay/segrelay/internal/segment"

// GetMultivariant returns the argument of the last Describe, or nil.
func (s *Sequencer) GetMultivariant() *segment.Multivariant { return s.multivariant }
