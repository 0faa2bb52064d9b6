package publisher

import (
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

// Input is an ingest adapter's access to one stream, for one request or connection. The adapter authorizes its
// client, calls OpenInput, and makes the calls that package sequencer lists within Update. The publisher does the
// rest: it claims the stream or stands by, numbers and publishes the media, and shows problems in its status.
type Input struct {
	stream *stream
}

// OpenInput returns the input of the stream called name, which passes segment.ValidateName. It fails while the
// publisher shuts down, and at its limits on streams and inputs.
func (p *Publisher) OpenInput(name string) (*Input, error) {
	acquired, err := p.acquireStream(name)
	if err != nil {
		return nil, err
	}
	return &Input{acquired}, nil
}

// Update calls apply with exclusive access to the stream's sequencer and returns its error. apply must not block.
// What it appends is published in the background.
func (i *Input) Update(apply func(timeline *sequencer.Sequencer, now time.Time) error) (err error) {
	i.stream.update(func(now time.Time) { err = apply(i.stream.timeline, now) })
	if i.stream.hasPanicked.Load() {
		return errStreamPanicked
	}
	return err
}

// Close lets the publisher unload the stream once it is idle. It does not end the stream.
func (i *Input) Close() { i.stream.publisher.releaseStream(i.stream) }
