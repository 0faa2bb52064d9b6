// Command segrelay runs and operates a live HLS relay network.
package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/internal/logqueue"
)

// Exit statuses other than 0.
const (
	exitFailure = 1
	exitUsage   = 2
)

// logFlushTimeout bounds how long a blocked standard error delays the exit.
const logFlushTimeout = 2 * time.Second

func main() {
	var commands commandLine
	parser := kong.Must(&commands,
		kong.Name("segrelay"),
		kong.Description("A relay network for live HLS. Start with: segrelay up"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": formatVersion()},
	)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		fmt.Fprintf(os.Stderr, "segrelay: %v\nRun with --help for usage.\n", err)
		os.Exit(exitUsage)
	}
	// The first signal cancels ctx. Restoring the default action lets a second one end the process.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	command.BindTo(ctx, (*context.Context)(nil))
	var logger *slog.Logger
	logOutput := logqueue.NewWriter(os.Stderr, func(lineCount int) {
		logger.Error("standard error was blocked; log lines were dropped", "line_count", lineCount)
	})
	logger = commands.newLogger(logOutput)
	err = command.Run(logger)
	if logOutput.Flush(logFlushTimeout); err != nil {
		fmt.Fprintf(os.Stderr, "segrelay: %v\n", err)
		os.Exit(exitFailure)
	}
}

// logFlags are accepted by every command.
type logFlags struct {
	LogLevel  slog.Level `default:"info" env:"SEGRELAY_LOG_LEVEL" placeholder:"LEVEL" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" env:"SEGRELAY_LOG_FORMAT" help:"Log format: text or json."`
}

func (f logFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// ignoreBrokenPipes keeps a server running when the reader of its standard output or error exits. Unlike
// signal.Ignore, it does not affect child processes.
func ignoreBrokenPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// notifyReload returns a channel that receives every later SIGHUP.
func notifyReload() <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return signals
}
