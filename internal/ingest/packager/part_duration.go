package packager

// HasOutdatedPartDuration reports whether s is cut with another duration than Packager.PartDuration. A run keeps its
// duration, because players have derived their latency from its PART-TARGET.
func (s *Source) HasOutdatedPartDuration() bool {
	return s.isActive && s.packager.run.partDuration != s.packager.PartDuration
}
