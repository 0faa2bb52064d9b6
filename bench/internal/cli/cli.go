// Package cli runs the benchmark programs' commands.
package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Run parses the arguments into commandLine and runs the selected command with a context that
// SIGINT and SIGTERM cancel. It exits the process on an error.
func Run(programName string, commandLine any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(commandLine, kong.Name(programName), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
