// Homestead is a multi-region store for per-user data that speaks the Redis
// protocol. This one binary holds its servers and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/sys/logqueue"
)

func main() {
	// A busy node allocates so many frames that Go's sample of every 512 KiB takes 0.3 to 0.5% of its time.
	runtime.MemProfileRate = 4 << 20
	// The first signal asks for a clean stop; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		stderr := logqueue.New(os.Stderr, nil) // a node that has failed must exit, whatever reads this
		_, _ = fmt.Fprintln(stderr, "homestead:", err)
		stderr.Flush()
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "homestead",
		Short: "A multi-region store for per-user data that speaks the Redis protocol",
		Long: `Homestead is a multi-region store for per-user data that speaks the Redis protocol.

To try it, run "homestead dev". To deploy it, start with "homestead init".`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %q)", err, cmd.CommandPath()+" --help")
	})
	root.AddCommand(
		newDevCommand(),
		newFaultCommand(),
		newBenchCommand(),
		newVerifyCommand(),
		newInitCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newFoundCommand(),
		newHashPasswordCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newStatusCommand(),
		newTopCommand(),
		newNodesCommand(),
		newRegionsCommand(),
		newShardsCommand(),
		newFinishUpgradeCommand(),
		newDrainCommand(),
		newUndrainCommand(),
		newDeclareLostCommand(),
		newVouchCommand(),
		newStartEmptyCommand(),
		newImportCommand(),
		newExportCommand(),
		newRestoreFoldersCommand(),
	)
	checkFlags(root)
	return root
}

// version is the module version that the go command stamped on the binary.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
