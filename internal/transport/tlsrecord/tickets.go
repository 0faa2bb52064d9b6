package tlsrecord

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// ticketKeyPeriod is how long one key encrypts tickets. It decrypts them for ticketKeyRetention periods more.
	ticketKeyPeriod    = 6 * time.Hour
	ticketKeyRetention = 4
)

// ticketKeys holds, in config, the keys that were derived from secrets for period.
type ticketKeys struct {
	secrets [][]byte
	period  int64
	config  tls.Config
}

// ShareSessionTickets lets a TLS 1.3 session of config resume on every server that has the same secret.
// The first result of getSecrets encrypts, and all decrypt. They must not change afterwards.
//
// TLS 1.2 keeps the random keys of the process. Its ticket holds the secret of the original connection,
// so a key that can be derived later would end forward secrecy.
func ShareSessionTickets(config *tls.Config, getSecrets func() [][]byte) {
	readClock, localKeys := config.Time, new(tls.Config)
	if readClock == nil {
		readClock = time.Now
	}
	var sharedKeys atomic.Pointer[ticketKeys]
	selectKeys := func(state tls.ConnectionState) *tls.Config {
		if state.Version < tls.VersionTLS13 {
			return localKeys
		}
		keys, secrets, period := sharedKeys.Load(), getSecrets(), readClock().Unix()/int64(ticketKeyPeriod.Seconds())
		if keys == nil || keys.period != period || !slices.EqualFunc(keys.secrets, secrets, bytes.Equal) {
			keys = &ticketKeys{secrets: secrets, period: period}
			keys.config.SetSessionTicketKeys(deriveTicketKeys(secrets, period))
			sharedKeys.Store(keys)
		}
		return &keys.config
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return selectKeys(state).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return selectKeys(state).DecryptTicket(ticket, state)
	}
}

// deriveTicketKeys returns the keys that are valid in period, the one that encrypts first. They include
// the next period's, which a server whose clock is ahead already uses.
func deriveTicketKeys(secrets [][]byte, period int64) (keys [][32]byte) {
	for _, secret := range secrets {
		for age := range int64(ticketKeyRetention + 1) {
			keys = append(keys, deriveTicketKey(secret, period-age))
		}
		keys = append(keys, deriveTicketKey(secret, period+1))
	}
	return keys
}

func deriveTicketKey(secret []byte, period int64) [32]byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, fmt.Sprint("segrelay session ticket ", period), 32) // It fails only for other lengths.
	return [32]byte(key)
}
