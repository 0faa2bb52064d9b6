package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const monitorTimeout = time.Second

type publisherStatus struct {
	Streams map[string]struct {
		Role       string `json:"role"`
		Renditions map[string]struct {
			Sealed    *uint64 `json:"sealed_msn"`
			Published *uint64 `json:"published_msn"`
			Saved     *uint64 `json:"saved_msn"`
		} `json:"renditions"`
	} `json:"streams"`
	Problems []problem `json:"problems"`
}

type problem struct{ Time, Stream, Reason, Message string }

// problemListLength is the number of problems of one kind that a status holds.
const problemListLength = 10

// recordProblems records the elements of current that previous lacks.
func (w *Workload) recordProblems(publisher string, previous, current []problem) {
	w.recorder.Update(func(h *history.History) {
		newCounts := map[string]int{}
		for _, element := range current {
			if slices.Contains(previous, element) {
				continue
			}
			h.Problems = append(h.Problems, history.Problem{At: w.recorder.Now(), Publisher: publisher, Stream: element.Stream, Message: element.Message})
			if newCounts[element.Reason]++; newCounts[element.Reason] == problemListLength {
				h.Problems = append(h.Problems, history.Problem{At: w.recorder.Now(), Publisher: publisher, IsOverflow: true})
			}
		}
	})
}

// newMonitorClient returns a client that spares the processes the CPU time of gzip.
func (w *Workload) newMonitorClient() *http.Client {
	transport := w.newTransport()
	transport.DisableCompression = true
	return &http.Client{Transport: transport, Timeout: monitorTimeout}
}

// monitorPublisher records the publisher's status five times a second.
func (w *Workload) monitorPublisher(ctx context.Context, publisher Publisher) {
	client := w.newMonitorClient()
	defer client.CloseIdleConnections()
	var problems []problem
	for sleep(ctx, 200*time.Millisecond) {
		start := w.recorder.Now()
		var status publisherStatus
		if body, err := readURL(ctx, client, publisher.URL+"/v1/status", w.options.IngestToken); err != nil || json.Unmarshal(body, &status) != nil {
			continue
		}
		w.recordProblems(publisher.Name, problems, status.Problems)
		problems = status.Problems
		for _, track := range w.listTracks() {
			stream := status.Streams[track.Stream]
			rendition, found := stream.Renditions[track.Rendition]
			if !found {
				continue
			}
			sample := history.PublisherSample{
				Interval: history.Interval{Start: start, End: w.recorder.Now()}, Track: track, Publisher: publisher.Name,
				Role: stream.Role, Sealed: rendition.Sealed, Published: rendition.Published, Saved: rendition.Saved,
			}
			w.recorder.Update(func(h *history.History) { h.PublisherSamples = append(h.PublisherSamples, sample) })
			if rendition.Saved != nil {
				w.catalog.markSaved(track, *rendition.Saved)
			}
		}
	}
}

// monitorNode reads the node's counters 0.6 s and 0.8 s after each tick. If both
// rounds agree on every node, they are a consistent snapshot of the cluster.
func (w *Workload) monitorNode(ctx context.Context, node history.Node) {
	client := w.newMonitorClient()
	defer client.CloseIdleConnections()
	for round := 0; ; round++ {
		due := time.Duration(round/2)*history.TickDuration + time.Duration(600+200*(round%2))*time.Millisecond
		if w.recorder.Now() > due {
			continue
		}
		if !w.sleepUntil(ctx, due) {
			return
		}
		sample := history.NodeSample{Node: node.Name, Round: round}
		sample.Start = w.recorder.Now()
		if w.options.GetReceivedBytes != nil {
			sample.ReceivedBytes = w.options.GetReceivedBytes(node.Name)
		}
		metrics, err := readURL(ctx, client, node.AdminURL+"/metrics", "")
		if err != nil {
			continue
		}
		sample.End = w.recorder.Now()
		values := sumMetrics(string(metrics))
		sample.Counters = history.Counters{
			Fetches:   int(values["segrelay_upstream_fetches_total"]),
			Stored:    int(values["segrelay_segments_stored_total"]),
			Sent:      int(values["segrelay_peer_segments_sent_total"]),
			Retries:   int(values["segrelay_upstream_retries_total"]),
			Failovers: int(values["segrelay_failovers_total"]),
		}
		var status struct{ Parent string }
		if body, err := readURL(ctx, client, node.AdminURL+"/v1/status", ""); err == nil && json.Unmarshal(body, &status) == nil {
			sample.Parent = status.Parent
		}
		w.recorder.Update(func(h *history.History) { h.NodeSamples = append(h.NodeSamples, sample) })
	}
}

// monitorScheduling records when this process is not scheduled for 200 ms.
func (w *Workload) monitorScheduling(ctx context.Context) {
	for start := w.recorder.Now(); sleep(ctx, 20*time.Millisecond); start = w.recorder.Now() {
		if stall := (history.Interval{Start: start, End: w.recorder.Now()}); stall.End-stall.Start > 200*time.Millisecond {
			w.recorder.Update(func(h *history.History) { h.RecorderStalls = append(h.RecorderStalls, stall) })
		}
	}
}

// sumMetrics returns each metric of a Prometheus text exposition, summed over its labels.
func sumMetrics(text string) map[string]float64 {
	sums := map[string]float64{}
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < 2 || fields[0] == "#" {
			continue
		}
		name, _, _ := strings.Cut(fields[0], "{")
		if value, err := strconv.ParseFloat(fields[len(fields)-1], 64); err == nil {
			sums[name] += value
		}
	}
	return sums
}

func readURL(ctx context.Context, client *http.Client, address, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	setBearerToken(request, token)
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("get %s: status %d", address, reply.StatusCode)
	}
	return io.ReadAll(reply.Body)
}

func setBearerToken(request *http.Request, token string) {
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
}
