package transport

import (
	"slices"
	"time"
)

// AddHeaderField returns a handler that adds field to every response of handler. Each response
// caches its extended form, so it must not be returned by another handler too.
func AddHeaderField(handler Handler, field HeaderField) Handler {
	return HandlerFunc(func(request *Request, now time.Time) Result {
		result := handler.Handle(request, now)
		if original := result.Response; original != nil {
			original.extendOnce.Do(func() {
				original.extended = &Response{status: original.status, header: append(slices.Clip(original.header), field), body: original.body}
			})
			result.Response = original.extended
		}
		return result
	})
}
