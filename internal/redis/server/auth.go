package server

import (
	"errors"

	"github.com/homestead-db/homestead/internal/redis/access"
)

var errWrongPassword = refusalf("WRONGPASS %v.", access.ErrWrongPassword)

// auth runs AUTH [username] password.
func (c *conn) auth(args [][]byte) error {
	name := []byte(access.DefaultUser)
	switch {
	case len(args) > 2:
		return errSyntax
	case len(args) == 2:
		name = args[0]
	case c.server.passwords == nil: // clients know these words, and carry on
		return refusal("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	id := *c.identity.Load()
	if err := c.signIn(&id, name, args[len(args)-1]); err != nil {
		return err
	}
	c.assume(id)
	return c.ok()
}

func (c *conn) signIn(id *identity, name, password []byte) (err error) {
	if c.server.passwords == nil {
		if string(name) != access.DefaultUser {
			return errWrongPassword
		}
		return nil
	}
	from := access.Source{User: string(name), Network: access.NetworkOf(c.socket.RemoteAddr()), Failed: c.failedSignIn}
	c.block(func() { id.right, err = c.server.passwords.Check(from, password) })
	if !c.wrote.Load() { // so a resend could repeat nothing
		c.backlog.excuse(c.now)
	}
	if err != nil {
		c.failedSignIn = true
		// The name is left out, in case a password was typed in its place.
		c.server.options.Logger.Debug("authentication failed", "client", c.socket.RemoteAddr())
		c.server.authFailures.Add(1)
	}
	switch id.user = string(name); {
	case errors.Is(err, access.ErrBusy):
		return refusal(tryAgain + err.Error())
	case err != nil:
		return errWrongPassword
	}
	return nil
}
