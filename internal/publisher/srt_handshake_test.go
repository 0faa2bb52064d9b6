package publisher

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSRTCallerWithAnUnsupportedOptionIsReported(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"tlpktdrop", "nakreport"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			ffmpegPath, f := testutil.RequireProgram(t, "ffmpeg"), startReloadFixture(t)
			address := f.encoders.srt.Addr().String()
			stray, err := net.Dial("udp", address)
			testutil.Must(t, err)
			defer stray.Close()
			_, err = stray.Write(append([]byte{0x80}, make([]byte, 19)...)) // A truncated handshake, which is not reported.
			testutil.Must(t, err)

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			arguments := fmt.Sprintf("-nostdin -f lavfi -i sine=d=0.1 -f mpegts srt://%s?streamid=final&%s=0", address, option)
			output, _ := exec.CommandContext(ctx, ffmpegPath, strings.Fields(arguments)...).CombinedOutput()
			problems := f.publisher.getStatus().Problems
			if len(problems) == 0 {
				t.Fatalf("expected a problem that names %s, got none; ffmpeg printed:\n%s", option, output)
			}
			for _, problem := range problems {
				if !strings.Contains(problem.Message, option) {
					t.Errorf("expected a problem that names %s, got %q", option, problem.Message)
				}
			}
		})
	}
}
