package publisher

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
)

const redactedToken = "REDACTED"

var errTokenInPath = errors.New("the path contains an ingest token: expected it only in the Authorization header, and relative file names in the encoder's settings")

// tokenPatterns match the candidates for a token. The cluster file has only digests, so a token cannot be searched for.
var tokenPatterns = []*regexp.Regexp{regexp.MustCompile(`[^\s"\\/:@?&]+`), regexp.MustCompile(`[\w-]+`), regexp.MustCompile(`[[:alnum:]]+`)}

// redactTokens replaces the ingest tokens in text.
func (p *Publisher) redactTokens(text string) string {
	for _, pattern := range tokenPatterns {
		text = pattern.ReplaceAllStringFunc(text, func(candidate string) string {
			if p.isIngestToken(candidate) {
				return redactedToken
			}
			return candidate
		})
	}
	return text
}

// redactPath is redactTokens for a path of request. It also finds the request's own token, whatever its characters.
func (p *Publisher) redactPath(request *http.Request, path string) string {
	if token := getToken(request); strings.Contains(path, token) && p.isIngestToken(token) {
		path = strings.ReplaceAll(path, token, redactedToken)
	}
	return p.redactTokens(path)
}
