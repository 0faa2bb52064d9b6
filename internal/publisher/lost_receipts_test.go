package publisher

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// restartWithoutLastReceipt returns the successor of a publisher that acknowledged 3.ts after its last write reached the disk.
func restartWithoutLastReceipt(t *testing.T) *fixture {
	directory, survivingDirectory := t.TempDir(), t.TempDir()
	crashed := newFixture(t, Options{DataDirectory: directory}, nil)
	for number := range 3 {
		crashed.pushSegment(number)
	}
	testutil.Must(t, os.CopyFS(survivingDirectory, os.DirFS(directory)))
	if response := crashed.send(http.MethodPut, "/ingest/final/3.ts", "s3"); response.Code != http.StatusOK {
		t.Fatalf("expected 200, got %d", response.Code)
	}
	f := newFixture(t, Options{DataDirectory: survivingDirectory}, nil)
	f.origins.published = crashed.origins.published
	return f
}

func (f *fixture) checkProblem(expected string) error {
	if problems := fmt.Sprint(f.problems.listProblems()); !strings.Contains(problems, expected) {
		return fmt.Errorf("expected a problem with %q, got %s", expected, problems)
	}
	return nil
}

func TestUploadWithoutAReceiptIsNamedFromTheEncodersPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := restartWithoutLastReceipt(t)
		f.pushSegment(4)
		f.pushSegment(5)
		testutil.Must(t, f.checkProblem("segments 3 to 3 of a.m3u8, up to 3.ts, were not published"))
	})
}

func TestUploadWithoutAReceiptIsNamedAfterItsEncoderStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := restartWithoutLastReceipt(t)
		time.Sleep(time.Minute)
		testutil.ExpectFailure(t, "K10", f.checkProblem("3.ts"))
	})
}

func TestPossibleLossIsReportedOnlyIfTheEncoderDoesNotContinue(t *testing.T) {
	for _, isContinued := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := restartWithoutLastReceipt(t)
			if isContinued {
				f.pushSegment(4)
			}
			time.Sleep(time.Minute)
			if err := f.checkProblem("the uploads after the last published segment are lost"); (err != nil) != isContinued {
				t.Errorf("the encoder continues: %t, but the problems are %v", isContinued, f.problems.listProblems())
			}
		})
	}
}
