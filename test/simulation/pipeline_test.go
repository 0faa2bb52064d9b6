package simulation

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

// uploadPipeline models peer.Pipeline.
type uploadPipeline struct {
	// lastUploads is keyed by origin and rendition.
	lastUploads map[[2]string]*pipelinedUpload
}

// pipelinedUpload is handled after the previous one, and its result is applied after that one's.
type pipelinedUpload struct {
	handled, finished signal
	hasResponse       bool
}

// signal happens once, and has at most one waiter.
type signal struct {
	hasHappened bool
	resume      func()
}

func (e *signal) runAfter(resume func()) {
	if e.resume = resume; e.hasHappened {
		resume()
	}
}

func (e *signal) trigger() {
	if e.hasHappened = true; e.resume != nil {
		e.resume()
	}
}

// sendUpload is sendRequest behind the rendition's uploads in flight.
func (p *publisherProcess) sendUpload(origin *host, rendition string, timeout time.Duration,
	serve func(reply func(*replication.UploadResponse)), finish func(*replication.UploadResponse)) {
	if p.lastUploads == nil {
		p.lastUploads = map[[2]string]*pipelinedUpload{}
	}
	key, own := [2]string{origin.name, rendition}, new(pipelinedUpload)
	previous := p.lastUploads[key]
	if p.lastUploads[key] = own; previous == nil {
		previous = &pipelinedUpload{handled: signal{hasHappened: true}, finished: signal{hasHappened: true}, hasResponse: true}
	}
	var result *replication.UploadResponse
	var answered signal
	sendRequest(p.process, origin, timeout, func(reply func(*replication.UploadResponse)) {
		serving := origin.process
		previous.handled.runAfter(func() {
			if origin.process == serving {
				serve(func(response *replication.UploadResponse) {
					reply(response)
					own.handled.trigger()
				})
			}
		})
	}, func(response *replication.UploadResponse) {
		result = response
		answered.trigger()
	})
	complete := func() {
		if own.hasResponse = result != nil; p.lastUploads[key] == own {
			delete(p.lastUploads, key)
		}
		finish(result)
		own.finished.trigger()
	}
	previous.finished.runAfter(func() {
		if previous.hasResponse {
			answered.runAfter(complete)
		} else {
			result = nil
			complete()
		}
	})
}
