package node

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestValidationAndReloadRefuseAnUnknownCongestionControl(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	for name, isValid := range map[string]bool{"reno": true, "BBR": false} {
		testutil.Must(t, files.EditConfig(func(settings *config.Cluster) { settings.Viewer.CongestionControl = name }))
		for _, err := range []error{CheckFiles(origin.options), origin.Reload()} {
			if (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), name) {
				t.Errorf("%s: expected validity %t, got %v", name, isValid, err)
			}
		}
	}
}
