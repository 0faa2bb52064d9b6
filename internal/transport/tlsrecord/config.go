package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
)

// Config is the configuration that all connections of a listener share.
type Config struct{ tls *tls.Config }

// NewConfig returns a copy of base, whose GetConfigForClient and KeyLogWriter are ignored.
func NewConfig(base *tls.Config) *Config {
	config := base.Clone()
	// The ticket keys remain those of config, which a plain copy for each connection would not share.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := base.Clone()
		own.KeyLogWriter = hello.Conn.(*socket).keyLog
		return own, nil
	}
	return &Config{config}
}

// secretLog is a tls.Config.KeyLogWriter that keeps only the server's first application traffic secret.
type secretLog []byte

func (l *secretLog) Write(line []byte) (count int, err error) {
	if fields := bytes.Fields(line); len(fields) == 3 && string(fields[0]) == "SERVER_TRAFFIC_SECRET_0" {
		*l, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}
