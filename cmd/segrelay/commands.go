package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/internal/config"
)

// commandLine lists the commands. The Run method of each may take a context.Context,
// which SIGINT and SIGTERM cancel, and a *slog.Logger.
type commandLine struct {
	logFlags
	PrintVersion kong.VersionFlag `name:"version" help:"Print the version."`

	Up upCommand `cmd:"" help:"Start a whole local cluster with a demo stream and a web page."`

	Init initCommand `cmd:"" help:"Write a cluster file and credentials."`

	Node nodeCommand `cmd:"" help:"Run one node in the foreground. SIGTERM drains it, and SIGHUP reloads the cluster file."`

	Publish publishCommand `cmd:"" help:"Accept HLS push from an encoder and publish it to the origins. SIGHUP reloads the cluster file."`

	Status statusCommand `cmd:"" help:"Show the live tree, problems first."`

	Audience audienceCommand `cmd:"" help:"Print a stream's sessions, peak, watch time and curve."`
	Session  sessionCommand  `cmd:"" help:"Find a viewer's sessions, or revoke a subject."`

	Topology topologyCommand `cmd:"" help:"Print each node's ranked parents without contacting a node."`

	Validate validateCommand `cmd:"" help:"Check a cluster file."`

	Keepalived keepalivedCommand `cmd:"" help:"Print keepalived.conf for an edge that has a neighbor."`

	PlayerScript playerScriptCommand `cmd:"" help:"Print the watch page's player as one script for your own pages."`

	Load   loadCommand   `cmd:"" help:"Play verified viewers against any HLS server and report."`
	Encode encodeCommand `cmd:"" help:"Push synthetic, checksummed streams with HLS push."`

	AddNodes    addNodesCommand    `cmd:"" help:"Append an inventory's nodes to a cluster file and issue their credentials."`
	Credentials credentialsCommand `cmd:"" help:"Issue and rotate credential bundles."`
	Token       tokenCommand       `cmd:"" help:"Generate a token for an encoder or a CDN, and print its digest for the cluster file."`
	Stream      streamCommand      `cmd:"" help:"End a stream or switch it to the standby encoder."`

	Version versionCommand `cmd:"" help:"Print the version."`

	Watchdog watchdogCommand `cmd:"" hidden:"" help:"Kill the parent process, a supervised edge, when it hangs."`
}

// configFlag is embedded by the commands that read the cluster file.
type configFlag struct {
	Config string `required:"" env:"SEGRELAY_CONFIG" placeholder:"FILE" help:"Cluster file."`
}

func (f configFlag) loadCluster() (*config.Cluster, error) { return config.Load(f.Config) }

// clientTLSFlags is embedded by the commands that connect to https URLs.
type clientTLSFlags struct {
	CACert   string `name:"ca-cert" placeholder:"FILE" help:"Trust the certificates in this PEM file instead of the system's."`
	Insecure bool   `help:"Do not verify the server's certificate."`
}

func (f clientTLSFlags) buildTLSConfig() (*tls.Config, error) {
	tlsConfig := &tls.Config{InsecureSkipVerify: f.Insecure}
	if f.CACert == "" {
		return tlsConfig, nil
	}
	certificates, err := os.ReadFile(f.CACert)
	if err != nil {
		return nil, fmt.Errorf("--ca-cert: %w", err)
	}
	tlsConfig.RootCAs = x509.NewCertPool()
	if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("--ca-cert: expected a PEM certificate in %s", f.CACert)
	}
	return tlsConfig, nil
}

func printIndentedJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
