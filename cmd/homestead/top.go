package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/homestead-db/homestead/internal/node/top"
)

func newTopCommand() *cobra.Command {
	var (
		target       adminTarget
		gateways     []string
		rows         int
		once, asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "top --addr NODE",
		Short: "Show the busiest users, shards and nodes, live",
		Long: `Show the busiest users, shards and nodes, over the last 3 s.

On a terminal it draws them again every second, until Ctrl-C. Otherwise it prints them once.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if rows < 1 {
				return errors.New("--rows must be at least 1")
			}
			options, err := target.options(cmd)
			if err != nil {
				return err
			}
			for ctx, out := cmd.Context(), cmd.OutOrStdout(); ; {
				reports, err := askLoads(ctx, options, gateways)
				switch view := top.Summarize(reports, rows); {
				case ctx.Err() != nil:
				case err != nil:
					return err
				case asJSON:
					return json.NewEncoder(out).Encode(view)
				case once || !term.IsTerminal(int(os.Stdout.Fd())):
					_, err = fmt.Fprint(out, view)
					return err
				default:
					_, _ = fmt.Fprint(out, clearScreen, view)
				}
				select {
				case <-ctx.Done():
					return nil
				case <-time.After(time.Second):
				}
			}
		},
	}
	target.addFlags(cmd)
	cmd.Flags().StringSliceVar(&gateways, "gateway", nil, "also count the clients of the gateway at this `host:port`; repeat it for each")
	cmd.Flags().IntVar(&rows, "rows", 5, "how many users, shards and nodes to show")
	cmd.Flags().BoolVar(&once, "once", false, "print once, even on a terminal")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print once, as JSON")
	return cmd
}

const clearScreen = "\x1b[H\x1b[2J"

func askLoads(ctx context.Context, options redis.Options, gateways []string) ([]top.Report, error) {
	roster, err := askRoster(ctx, options)
	if err != nil {
		return nil, err
	}
	reports, _ := askEach[top.Report](ctx, options, append(append(roster.Addrs(), gateways...), options.Addr), "TOP")
	return reports, nil
}
