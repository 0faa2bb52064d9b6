package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/segrelay/segrelay/internal/audience"
)

type sessionCommand struct {
	Find    findSessionCommand `cmd:"" help:"Find live sessions anywhere in the network."`
	Revoke  revokeCommand      `cmd:"" help:"End every session of a JWT subject, and refuse its joins."`
	Restore restoreCommand     `cmd:"" help:"Let a revoked subject watch again."`
}

type findSessionCommand struct {
	operatorFlags
	Subject string `required:"" xor:"key" help:"The sub claim of the viewer's JWT."`
	ID      string `required:"" xor:"key" help:"The session's ID, from the log or the join's Segrelay-Session-Id header."`
	JSON    bool   `help:"Print JSON."`
}

func (c *findSessionCommand) Run(ctx context.Context) error {
	cluster, client, err := c.newClient()
	if err != nil {
		return err
	}
	sessions, failures := client.FindSessions(ctx, cluster.Nodes, c.Subject, c.ID)
	if err := reportFailures(failures, len(cluster.Nodes)); err != nil {
		return err
	}
	slices.SortFunc(sessions, func(a, b audience.Description) int { return a.StartedAt.Compare(b.StartedAt) })
	if c.JSON {
		return printIndentedJSON(sessions)
	} else if len(sessions) == 0 {
		return errors.New("no live session matches; the edges' logs have the sessions that ended")
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSUBJECT\tSTREAM\tEDGE\tTIME\tRENDITION\tSENT\tROUND TRIP\tLATE\tSTALLS\tBUFFER\tADDRESS")
	for _, s := range sessions {
		buffer := "-"
		if s.BufferMilliseconds != nil {
			buffer = fmt.Sprintf("%d ms", *s.BufferMilliseconds)
		}
		fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%d s\t%s\t%.1f MB\t%d ms\t%d\t%d\t%s\t%s\n", s.ID, s.Subject, s.Stream, s.Edge,
			s.Seconds, s.Rendition, float64(s.Bytes)/1e6, s.RoundTripMilliseconds, s.LateResponses, s.Stalls, buffer, s.Address)
	}
	return table.Flush()
}

type subjectFlags struct {
	operatorFlags
	Subject string `required:"" help:"The sub claim of the viewer's JWT."`
}

type revokeCommand struct{ subjectFlags }

func (c *revokeCommand) Run(ctx context.Context) error { return c.setRevoked(ctx, true, "Revoked") }

type restoreCommand struct{ subjectFlags }

func (c *restoreCommand) Run(ctx context.Context) error { return c.setRevoked(ctx, false, "Restored") }

func (f subjectFlags) setRevoked(ctx context.Context, isRevoked bool, verb string) error {
	if f.Subject == "" {
		return errors.New("--subject: expected a subject, got an empty string")
	}
	cluster, client, err := f.newClient()
	if err != nil {
		return err
	}
	nodes := audience.ListRevocationReplicas(cluster)
	failures, err := client.SetRevoked(ctx, nodes, f.Subject, isRevoked)
	if err != nil {
		return err
	}
	fmt.Printf("%s subject %q.\n", verb, f.Subject)
	return reportFailures(failures, len(nodes))
}
