package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const streamActionTimeout = 15 * time.Second

type streamCommand struct {
	End      endCommand      `cmd:"" help:"End a stream at once. Address the active publisher."`
	Takeover takeoverCommand `cmd:"" help:"Make a standby publisher the active one. Address the standby."`
}

// streamFlags address one stream on one publisher.
type streamFlags struct {
	Name      string   `arg:"" help:"Stream name."`
	Publisher *url.URL `required:"" placeholder:"URL" help:"Base URL of the publisher, such as http://127.0.0.1:8439."`
	Token     string   `env:"SEGRELAY_INGEST_TOKEN" help:"The stream's ingest token. Prefer the environment variable, which ps does not show."`
	clientTLSFlags
}

type endCommand struct{ streamFlags }

func (c *endCommand) Run(ctx context.Context) error {
	return c.postAction(ctx, "end", "has ended")
}

type takeoverCommand struct{ streamFlags }

func (c *takeoverCommand) Run(ctx context.Context) error {
	return c.postAction(ctx, "takeover", "is now published by "+c.Publisher.Host)
}

func (f streamFlags) postAction(ctx context.Context, action, outcome string) error {
	if err := segment.ValidateName(f.Name); err != nil {
		return err
	}
	tlsConfig, err := f.buildTLSConfig()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.Publisher.JoinPath("v1", "streams", f.Name, action).String(), nil)
	if err != nil {
		return err
	}
	if f.Token != "" {
		request.Header.Set("Authorization", "Bearer "+f.Token)
	}
	client := &http.Client{Timeout: streamActionTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // A partial reason is still useful.
		return fmt.Errorf("%s stream %s: %s: %s", action, f.Name, response.Status, bytes.TrimSpace(reason))
	}
	fmt.Printf("Stream %s %s.\n", f.Name, outcome)
	return nil
}
