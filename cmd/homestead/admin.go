package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	passwordVariable = "HOMESTEAD_PASSWORD"
	adminTimeout     = 30 * time.Second
	adminTries       = 5
)

func newFinishUpgradeCommand() *cobra.Command {
	var target adminTarget
	cmd := &cobra.Command{
		Use:   "finish-upgrade --addr NODE",
		Short: "Turn on a new release's features, once every node runs it",
		Long: `Turn on a new release's features, once every node runs it.

Until this order the cluster writes the previous release's format, so any node
can go back to that release. Afterwards none can. Give it once, to any node.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			reply, err := target.ask(cmd, "FINISH-UPGRADE")
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), reply+earlierUpgradeNotice(reply))
			}
			return err
		},
	}
	target.addFlags(cmd)
	return cmd
}

// earlierUpgradeNotice explains the reply of a node that has yet to be upgraded, which finishes the upgrade to its own release.
func earlierUpgradeNotice(reply string) string {
	var format wire.Version
	if _, err := fmt.Sscanf(reply, "The upgrade is finished: the cluster writes format %d.", &format); err != nil || format >= wire.Newest {
		return ""
	}
	return fmt.Sprintf("\nThat was the upgrade to the earlier release that this node still runs. For format %d, upgrade every node, and repeat this command.", wire.Newest)
}

func newDrainCommand() *cobra.Command {
	return newAdminCommand("DRAIN", &cobra.Command{
		Use:   "drain --addr NODE",
		Short: "Hand a region's lanes to other regions, before maintenance",
		Long: `Hand a region's lanes to other regions, before maintenance.

The region is that of the node at --addr. It stays drained until "homestead undrain".`,
		Args: cobra.NoArgs,
	})
}

func newUndrainCommand() *cobra.Command {
	return newAdminCommand("UNDRAIN", &cobra.Command{
		Use:   "undrain --addr NODE",
		Short: "Let a drained region take its lanes back",
		Long: `Let a drained region take its lanes back.

The region is that of the node at --addr.`,
		Args: cobra.NoArgs,
	})
}

func newDeclareLostCommand() *cobra.Command {
	return newAdminCommand("LOST", &cobra.Command{
		Use:   "declare-lost REGION|NODE --addr NODE",
		Short: "Tell a recovering region to stop waiting for a region or a node that is gone",
		Long: `Tell a recovering region to stop waiting for a region or a node that is gone.

A region that may have forgotten data waits for whoever could be the only holder
of a confirmed write, and "homestead status" names them. This tells the region of
the node at --addr to go on without another region, or without one of its own nodes.

For a node that runs, but not on the folder that it last served from, it says
that this folder is gone for good. The region's own name stands for all such nodes.

If a node is named like a region, write region:NAME or node:NAME.

The writes that only they still had are lost. If they come back, they discard
their data.`,
		Args: cobra.ExactArgs(1),
	})
}

func newVouchCommand() *cobra.Command {
	return newAdminCommand("VOUCH", &cobra.Command{
		Use:   "vouch --addr NODE",
		Short: "Tell a rebooted region that its disks are not old",
		Long: `Tell a rebooted region that its disks are not old.

After a reboot, nodes cannot tell their disks from older copies, so the region
asks the others, and waits for any that is silent. This tells the region of the
node at --addr to believe its disks instead.

Use it only if none of them has been replaced or restored since the region last
served. If one has, confirmed writes may be lost.`,
		Args: cobra.NoArgs,
	})
}

// newAdminCommand makes a command send HS.ADMIN with a verb and its arguments.
func newAdminCommand(verb string, cmd *cobra.Command) *cobra.Command {
	var target adminTarget
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		reply, err := target.ask(cmd, append([]string{verb}, args...)...)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), reply)
		}
		return err
	}
	return cmd
}

// An adminTarget is the node that an operator's command talks to.
type adminTarget struct {
	address, user string
	tlsFlags
}

func (a *adminTarget) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&a.address, "addr", "", "a node's client address, as `host:port`")
	cobra.CheckErr(cmd.MarkFlagRequired("addr"))
	flags.StringVar(&a.user, "user", "", "the `name` of a user with the admin right; the password comes from $"+passwordVariable+", or else standard input")
	a.bindTLS(cmd)
}

// credentialFlags returns those that were given, for another command.
func (a *adminTarget) credentialFlags() (words []string) {
	if a.user != "" {
		words = append(words, "--user", a.user)
	}
	return append(words, a.words()...)
}

// ask sends HS.ADMIN, once, and returns its reply.
func (a *adminTarget) ask(cmd *cobra.Command, words ...string) (reply string, err error) {
	options, err := a.options(cmd)
	if err != nil {
		return "", err
	}
	if reply, err = askAdmin(cmd.Context(), options, words...); err != nil {
		return "", fmt.Errorf("%s: %w", a.address, err)
	}
	return reply, nil
}

// options says how to connect to the target. It may prompt for a password.
func (a *adminTarget) options(cmd *cobra.Command) (options redis.Options, err error) {
	logging.Disable()
	options = redis.Options{
		Addr: a.address, Username: a.user, Password: os.Getenv(passwordVariable),
		MaxRetries: -1, DialerRetries: 1, ReadTimeout: adminTimeout, ContextTimeoutEnabled: true, DisableIdentity: true,
	}
	if a.user != "" && options.Password == "" {
		if options.Password, err = readPassword(cmd); err != nil {
			return options, err
		}
	}
	options.TLSConfig, err = a.tlsConfig()
	return options, err
}

var errClosed = errors.New("the connection was closed; if the node uses TLS, give --ca-file or --tls")

func askAdmin(ctx context.Context, options redis.Options, words ...string) (reply string, err error) {
	if options.Addr == "" { // for which the client has a default
		return "", errors.New("no address is known for it")
	}
	client := redis.NewClient(&options)
	defer func() { _ = client.Close() }()
	request := []any{"HS.ADMIN"}
	for _, word := range words {
		request = append(request, word)
	}
	reply, err = client.Do(ctx, request...).Text()
	for try := 1; try < adminTries && redis.HasErrorPrefix(err, "TRYAGAIN"); try++ { // as from a node that has stood still
		time.Sleep(nodesPollInterval)
		reply, err = client.Do(ctx, request...).Text()
	}
	return reply, withRemedy(err, options)
}

// withRemedy says what to do about the errors that come from a missing flag, or from a node of an earlier release.
func withRemedy(err error, options redis.Options) error {
	switch {
	case errors.Is(err, io.EOF) && options.TLSConfig == nil:
		return errClosed
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w; give --ca-file with the authority of the node's certificate, such as the cluster's ca.pem", err)
	case err != nil && strings.HasSuffix(err.Error(), "tls: certificate required"): // an alert, whose type is not exported
		return fmt.Errorf("%w; give --cert-file and --cert-key-file, unless that is the port for peers", err)
	case redis.HasErrorPrefix(err, "NOAUTH"):
		return errors.New("the node wants a password; give --user, and the password in $" + passwordVariable + " or on standard input")
	case redis.HasErrorPrefix(err, "WRONGPASS") && options.Username == "":
		return fmt.Errorf(`%w Without --user, the user is "default"`, err)
	case redis.HasErrorPrefix(err, "HS.ADMIN takes "):
		return errors.New("the node runs an earlier release, which does not have this command")
	}
	return err
}
