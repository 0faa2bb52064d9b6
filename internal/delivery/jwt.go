package delivery

import (
	"cmp"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// findJWT returns the JWT in the query or the Authorization header of request, or "".
func findJWT(request *transport.Request) string {
	token, _ := findQueryValue(request.Query, "token")
	return cmp.Or(token, findBearerToken(request))
}

// findBearerToken returns the Bearer token in the Authorization header of request, or "".
func findBearerToken(request *transport.Request) string {
	if scheme, credentials, _ := strings.Cut(request.Authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(credentials)
	}
	return ""
}

// refuseJWT answers 401 with the message of cause, an error of jwtauth.Verifier.Verify.
func (h *Handler) refuseJWT(request *transport.Request, cause error, now time.Time) transport.Result {
	description := describeReasons()[reasonInvalidJWT]
	description.message = cause.Error()
	return h.refuseWith(request, reasonInvalidJWT, newErrorResponses(description).choose(), now)
}
