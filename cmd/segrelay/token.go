package main

import (
	"crypto/rand"
	"fmt"

	"github.com/segrelay/segrelay/internal/config"
)

type tokenCommand struct{}

func (tokenCommand) Run() error {
	token := rand.Text()
	_, err := fmt.Printf("# For the encoder, as a Bearer token or a Basic password:\ntoken: %s\n"+
		"# For the stream's entry in the cluster file:\ningest_token_sha256: [%s]\n", token, config.HashIngestToken(token))
	return err
}
