package cache

// StopListing makes Window return nil until the next StartListing. The segments stay fetchable.
func (r *Rendition) StopListing() {
	r.update(func(next *snapshot) bool {
		r.isListing, next.window = false, nil
		return true
	})
}
