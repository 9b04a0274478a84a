package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/homestead-db/homestead/internal/redis/access"
)

func newHashPasswordCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "hash-password",
		Short: "Hash a password from standard input, for a user's password_hash",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 0 { // cobra's own message would repeat the password
				return errors.New("give the password on standard input, not as an argument")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, _ []string) error {
			password, err := readPassword(cmd)
			if err != nil {
				return err
			}
			hash, err := access.HashPassword(password)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), hash)
			}
			return err
		},
	}
}

// readPassword prompts at a terminal, and otherwise takes one line of input.
func readPassword(cmd *cobra.Command) (string, error) {
	if file, ok := cmd.InOrStdin().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return promptPassword(cmd.Context(), int(file.Fd()), cmd.ErrOrStderr())
	}
	input, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), 1<<20))
	password := strings.TrimPrefix(string(input), "\uFEFF") // as some editors begin a file
	password = strings.TrimSuffix(strings.TrimSuffix(password, "\n"), "\r")
	if err == nil && strings.Contains(password, "\n") {
		return "", errors.New("the password must be one line")
	}
	return password, err
}

func promptPassword(ctx context.Context, terminal int, prompt io.Writer) (string, error) {
	state, err := term.GetState(terminal)
	if err != nil {
		return "", err
	}
	_, _ = fmt.Fprint(prompt, "Password: ")
	defer func() { _, _ = fmt.Fprintln(prompt) }()
	var password []byte
	done := make(chan error, 1)
	go func() {
		var err error
		password, err = term.ReadPassword(terminal)
		done <- err
	}()
	select {
	case err := <-done:
		return string(password), err
	case <-ctx.Done(): // Ctrl-C must not leave the terminal without echo
		return "", errors.Join(ctx.Err(), term.Restore(terminal, state))
	}
}
