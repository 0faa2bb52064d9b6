package publisher

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const srtPassphrase = "secret-passphrase"

// reloadFixture is a Server whose three listeners need ingestToken or srtPassphrase. Its origin does not run.
type reloadFixture struct {
	*Server
	t              *testing.T
	cluster        *localcluster.Cluster
	passphrasePath string
}

func startReloadFixture(t *testing.T) *reloadFixture {
	f := &reloadFixture{t: t, passphrasePath: filepath.Join(t.TempDir(), "passphrase")}
	testutil.Must(t, os.WriteFile(f.passphrasePath, []byte(srtPassphrase), 0o600))
	f.cluster = cluster.Create(t, localcluster.Options{Binary: "unused", Sizes: config.TierSizes{Origins: 1}, Configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{
			{Name: "final", IngestTokenSHA256: []string{config.HashIngestToken(ingestToken)}, SRTPassphraseFile: config.Path(f.passphrasePath)},
			{Name: "studio", SRTPassphraseFile: "only-on-another-publisher"},
		}
	}})
	const address = "127.0.0.1:0"
	var err error
	f.Server, err = Start(Options{
		ConfigPath: f.cluster.ConfigPath, ListenAddress: address, RTMPAddress: address, SRTAddress: address, RequireToken: true,
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.Must(t, err)
	t.Cleanup(f.Close)
	return f
}

func (f *reloadFixture) editAndReload(edit func(*config.Cluster)) error {
	testutil.Must(f.t, f.cluster.EditConfig(edit))
	return f.Reload()
}

func (f *reloadFixture) dialSRT(streamID string) (gosrt.Conn, error) {
	settings := gosrt.DefaultConfig()
	settings.StreamId, settings.Passphrase = streamID, srtPassphrase
	return gosrt.Dial("srt", f.encoders.srt.Addr().String(), settings)
}

func TestReloadWithAnUnreadablePassphraseFileKeepsTheOldSettings(t *testing.T) {
	t.Parallel()
	f := startReloadFixture(t)
	testutil.Must(t, f.Reload())
	testutil.Must(t, os.Remove(f.passphrasePath))
	err := f.editAndReload(func(settings *config.Cluster) { settings.Streams[0].SRTPassphraseFile = "not-copied-yet" })
	if err == nil || !strings.Contains(f.publisher.getStatus().ReloadError, "not-copied-yet") {
		t.Errorf("expected a reload error that names not-copied-yet, got %v", err)
	}
	encoder, err := f.dialSRT("final")
	testutil.Must(t, err)
	encoder.Close()
}
