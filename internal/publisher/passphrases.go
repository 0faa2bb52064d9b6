package publisher

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/srt"
)

// passphraseTable holds the result of reading each srt_passphrase_file, by stream name. A file may be
// absent, because all publishers share the cluster file and another one may receive that stream.
type passphraseTable map[string]passphraseFile

type passphraseFile struct {
	passphrase string
	err        error
}

// readPassphrases returns an empty table if listener is disabled.
func readPassphrases(listener exposure, cluster *config.Cluster) passphraseTable {
	table := passphraseTable{}
	for _, stream := range cluster.Streams {
		if listener.address == "" || stream.SRTPassphraseFile == "" {
			continue
		}
		passphrase, err := srt.ReadPassphrase(string(stream.SRTPassphraseFile))
		if err != nil {
			err = fmt.Errorf("srt_passphrase_file of stream %s: %w", stream.Name, err)
		}
		table[stream.Name] = passphraseFile{passphrase, err}
	}
	return table
}

func (t passphraseTable) getPassphrase(stream string) (string, error) {
	file, isListed := t[stream]
	if !isListed {
		return "", errors.New("the stream has no srt_passphrase_file")
	}
	return file.passphrase, file.err
}

// checkUsable fails if listener is protected and no stream could use it.
func (t passphraseTable) checkUsable(listener exposure) error {
	if !listener.isProtected {
		return nil
	}
	failure := fmt.Errorf("SRT on %s needs a passphrase, but no stream has a readable srt_passphrase_file", listener.address)
	for _, stream := range slices.Sorted(maps.Keys(t)) {
		if t[stream].err == nil {
			return nil
		}
		failure = errors.Join(failure, t[stream].err)
	}
	return failure
}

// checkReplacement fails if a stream that has a passphrase in previous has an unusable file in t.
func (t passphraseTable) checkReplacement(previous passphraseTable) (failure error) {
	for _, stream := range slices.Sorted(maps.Keys(previous)) {
		if previous[stream].err == nil {
			failure = errors.Join(failure, t[stream].err)
		}
	}
	return failure
}
