package delivery

import (
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/transport"
)

// startRecord begins the audience's record of the session with token, which has been verified.
func (h *Handler) startRecord(request *transport.Request, stream, token string, isJoin bool, now time.Time) *audience.Record {
	arrival := audience.Arrival{IsJoin: isJoin, RoundTripTime: request.RoundTripTime}
	if settings := h.settings.Load(); settings.RecordsAddresses {
		arrival.Address = settings.Locator.FindViewerAddress(request.PeerAddress, request.ForwardedFor)
	}
	return h.audience.Start(sessiontoken.ReadIdentity(strings.Clone(stream), strings.Clone(token)), arrival, now)
}

// recordRequest adds request to its session's record, which was record at its previous request, and returns that record.
func (h *Handler) recordRequest(request *transport.Request, record *audience.Record, stream, token string, now time.Time) *audience.Record {
	if record == nil || record.IsRemoved() {
		record = h.audience.Find(token)
	}
	if record == nil {
		record = h.startRecord(request, stream, token, false, now)
	}
	if request.WaitCount == 0 {
		queryList, _ := inbound.FindQueryValue(request.Query, "CMCD")
		record.ObserveRequest(now, request.RoundTripTime, queryList, request.CMCDRequest, request.CMCDStatus)
	} else {
		record.ObserveWait(now)
	}
	return record
}
