package publisher

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTokenInAnAuthorizedUploadIsNeitherLoggedNorListed(t *testing.T) {
	f := newProtectedFixture(t)
	uploads := [][2]string{
		{"http://encoder:%s@localhost:8439/ingest/final/init.mp4", "segment"},
		{"%s/index.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n0.ts\n"},
		{"index.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n../%s/0.ts\n"},
	}
	for _, upload := range uploads {
		path, body := strings.ReplaceAll(upload[0], "%s", ingestToken), strings.ReplaceAll(upload[1], "%s", ingestToken)
		request, response := httptest.NewRequest(http.MethodPut, "/ingest/final/"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.SetBasicAuth("encoder", ingestToken)
		if f.ServeHTTP(response, request); response.Code != http.StatusBadRequest {
			t.Errorf("%s: expected status 400, got %d", path, response.Code)
		}
	}
	f.problems.reportProblem("final", "token="+ingestToken+".ts is listed but was not uploaded")
	status := f.getStatus()
	if f.stop(); len(status.Problems) != len(uploads)+1 || strings.Contains(fmt.Sprint(status, &f.log), ingestToken) {
		t.Errorf("expected %d problems without the token, got %+v and the log\n%s", len(uploads)+1, status, &f.log)
	}
}
