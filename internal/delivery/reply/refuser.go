package reply

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// MissTimeout bounds the wait for something that the node is fetching.
	MissTimeout = 3 * time.Second
	// SpeculativeTimeout bounds the wait for a file that probably does not exist, but that a node
	// with a newer playlist may have listed.
	SpeculativeTimeout = time.Second
)

const (
	// Errors beyond this rate and burst are held for ErrorDelay. On a constrained node, those beyond
	// floodErrorRate are held for floodErrorDelay. That bounds the cost of clients that retry without pause.
	immediateErrorRate  = 200
	ImmediateErrorBurst = 1000
	ErrorDelay          = 500 * time.Millisecond
	floodErrorRate      = 400
	floodErrorBurst     = 4000
	floodErrorDelay     = 3 * time.Second
)

// Refuser counts, delays and answers the requests that fail.
type Refuser struct {
	fixedResponses
	// Refusals counts the errors by reason.
	Refusals *prometheus.CounterVec
	counters [reasonCount]prometheus.Counter
	// ErrorLimiter bounds the rate of errors that are answered without delay, and floodLimiter with a short one.
	ErrorLimiter, floodLimiter    *rate.Limiter
	isConstrained, isOriginCutOff func() bool
}

// NewRefuser returns a refuser. isConstrained reports whether the node lacks capacity, and isOriginCutOff whether a file that it
// does not know may exist upstream.
func NewRefuser(isConstrained, isOriginCutOff func() bool) *Refuser {
	r := &Refuser{
		fixedResponses: newFixedResponses(), isConstrained: isConstrained, isOriginCutOff: isOriginCutOff,
		floodLimiter: rate.NewLimiter(floodErrorRate, floodErrorBurst),
		ErrorLimiter: rate.NewLimiter(immediateErrorRate, ImmediateErrorBurst),
		Refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "segrelay_viewer_refusals_total",
			Help: "Error responses to viewers, by Segrelay-Reason."}, []string{"reason"}),
	}
	for cause, description := range describeReasons() {
		r.counters[cause] = r.Refusals.WithLabelValues(description.name)
	}
	return r
}

// GetError returns the response for cause without counting or delaying it.
func (r *Refuser) GetError(cause Reason) *transport.Response { return r.errors[cause].choose() }

// CountRefusal counts a refusal that the caller answers itself.
func (r *Refuser) CountRefusal(cause Reason) { r.counters[cause].Inc() }

// Refuse counts an error and returns its response, after a delay if errors are frequent. Errors
// that make a viewer who is watching try something else are never delayed.
func (r *Refuser) Refuse(request *transport.Request, cause Reason, now time.Time) transport.Result {
	response := r.GetError(cause)
	if strings.HasSuffix(request.Path, inbound.MultivariantName) || strings.HasPrefix(request.Path, inbound.EntryDirectory) {
		response = r.joinErrors[cause].choose()
	}
	return r.refuseWith(request, cause, response, now)
}

// RefuseWithMessage is refuse with message as the body.
func (r *Refuser) RefuseWithMessage(request *transport.Request, cause Reason, message string, now time.Time) transport.Result {
	description := describeReasons()[cause]
	description.message = message
	return r.refuseWith(request, cause, newErrorResponses(description).choose(), now)
}

// RefuseWithBacklog refuses a join with a Retry-After of seconds, from MinBacklogSeconds to MaxBacklogSeconds.
func (r *Refuser) RefuseWithBacklog(request *transport.Request, seconds int, now time.Time) transport.Result {
	return r.refuseWith(request, ReasonRetryBacklog, r.errors[ReasonRetryBacklog][seconds-MinBacklogSeconds], now)
}

// refuseWith is refuse with a response that the caller has built.
func (r *Refuser) refuseWith(request *transport.Request, cause Reason, response *transport.Response, now time.Time) transport.Result {
	r.CountRefusal(cause)
	isUrgent := slices.Contains([]Reason{ReasonSwitchHeld, ReasonStepDown, ReasonIsolated, ReasonReserveFull, ReasonHintWithdrawn, ReasonRenditionStopped, ReasonMisdirected}, cause)
	delay := ErrorDelay
	if !r.floodLimiter.AllowN(now, 1) && r.isConstrained() {
		delay = floodErrorDelay
	}
	if deadline := request.ReceivedAt.Add(delay); !isUrgent && now.Before(deadline) && !r.ErrorLimiter.AllowN(now, 1) {
		inbound.SetState(request, inbound.State{Refusal: response})
		return transport.Result{Deadline: deadline}
	}
	return Respond(response)
}

// WaitOrRefuse waits for changed until the request is timeout old, and then refuses it.
func (r *Refuser) WaitOrRefuse(request *transport.Request, changed <-chan struct{}, timeout time.Duration, cause Reason, now time.Time) transport.Result {
	if deadline := request.ReceivedAt.Add(timeout); now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}
	}
	if (cause == ReasonNotFound || cause == ReasonUnknownStream) && r.isOriginCutOff() {
		cause = ReasonIsolated
	}
	return r.Refuse(request, cause, now)
}
