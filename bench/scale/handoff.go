package main

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// handoffQueueLength exceeds the viewers of an edge, so that one destination rarely delays another.
	handoffQueueLength = 20_000
	dialRetryDelay     = 500 * time.Millisecond
)

// handoff is the only message between generators and between hosts: the state of one viewer.
type handoff struct {
	Destination generatorID
	State       []byte
}

// writeHandoffs writes queue to writer until ctx ends.
func writeHandoffs(ctx context.Context, queue <-chan handoff, writer io.Writer) (err error) {
	buffer := bufio.NewWriterSize(writer, 32<<10)
	for encoder := gob.NewEncoder(buffer); err == nil; {
		select {
		case <-ctx.Done():
			return buffer.Flush()
		case message := <-queue:
			if err = encoder.Encode(message); err == nil && len(queue) == 0 {
				err = buffer.Flush()
			}
		}
	}
	return err
}

// readHandoffs calls receive for every message until reader fails. The report counts any viewer that is then lost.
func readHandoffs(reader io.Reader, receive func(handoff)) {
	for decoder := gob.NewDecoder(reader); ; {
		var message handoff
		if decoder.Decode(&message) != nil {
			return
		}
		receive(message)
	}
}

// connectHosts fills r.handoffQueues, with one queue for each local generator and one connection to each
// other host that has generators. It returns before the connections are open, and closes them when ctx ends.
func (r *hostRun) connectHosts(ctx context.Context) error {
	if len(r.host.Generators) == 0 {
		return nil
	}
	r.handoffQueues = map[generatorID]chan handoff{}
	for _, host := range r.plan.Hosts {
		var queue chan handoff
		for _, generator := range host.Generators {
			if queue == nil || host.Name == r.host.Name {
				queue = make(chan handoff, handoffQueueLength)
			}
			r.handoffQueues[generator.generatorID] = queue
		}
		if queue != nil && host.Name != r.host.Name {
			go func() { r.reportProblem(sendToHost(ctx, queue, r.plan.formatAddress(host.Name, handoffPort))) }()
		}
	}
	listener, err := net.Listen("tcp", r.plan.formatAddress(getListenHost(r.host.Name), handoffPort))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				readHandoffs(connection, r.forwardHandoff)
			}()
		}
	}()
	return nil
}

// sendToHost writes queue to address, whose host may start later than this one.
func sendToHost(ctx context.Context, queue <-chan handoff, address string) error {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			defer connection.Close()
			return writeHandoffs(ctx, queue, connection)
		}
		if ctx.Err() != nil {
			return fmt.Errorf("connect for handoffs: %w", err)
		}
		time.Sleep(dialRetryDelay)
	}
}

func (r *hostRun) forwardHandoff(message handoff) {
	if queue := r.handoffQueues[message.Destination]; queue != nil {
		queue <- message
	} else {
		r.reportProblem(fmt.Errorf("hand off a viewer to %v: expected an edge of the plan", message.Destination))
	}
}
