package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/machine"
)

func newBenchMachineCommand() *cobra.Command {
	var (
		o      machine.Options
		listen string
		peers  []string
	)
	cmd := &cobra.Command{
		Use:   "machine",
		Short: "Time this machine's timers, processor, disk and links, to tell whether a run on it counts",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, peer := range peers {
				addr, expected, _ := strings.Cut(peer, "=")
				trip, err := time.ParseDuration(expected)
				if err != nil {
					return fmt.Errorf("--peer %q must be ADDR=ROUND_TRIP, such as east-1.example.com:7200=60ms", peer)
				}
				o.Peers = append(o.Peers, machine.Peer{Addr: addr, RoundTrip: trip})
			}
			if o.Duration < time.Second {
				return errors.New("--for must be at least 1s")
			}
			if listen != "" {
				listener, err := net.Listen("tcp", listen)
				if err != nil {
					return err
				}
				defer machine.Echo(listener)()
			}
			report, err := machine.Probe(cmd.Context(), o)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprint(cmd.OutOrStdout(), report); err != nil || len(report.Faults()) == 0 {
				return err
			}
			return errors.New("this machine misses its limits")
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&o.Duration, "for", 10*time.Second, "how long to time it")
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` on the disk to time")
	flags.StringVar(&listen, "listen", "", "echo to other machines at this `address`")
	flags.StringArrayVar(&peers, "peer", nil, "time the link to `ADDR=ROUND_TRIP`, where another listens; may be repeated")
	return cmd
}
