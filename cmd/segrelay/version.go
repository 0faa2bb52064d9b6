package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// releaseVersion is set by deploy/build.sh with -ldflags "-X main.releaseVersion=...".
var releaseVersion string

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println(formatVersion())
	return err
}

// getVersion returns releaseVersion, or else the module version that go build derived from Git.
func getVersion() string {
	if info, found := debug.ReadBuildInfo(); releaseVersion == "" && found {
		return info.Main.Version
	}
	return releaseVersion
}

func formatVersion() string {
	return fmt.Sprintf("segrelay %s %s %s/%s (cipher: %s)", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH, tlsrecord.GetCipherName())
}
