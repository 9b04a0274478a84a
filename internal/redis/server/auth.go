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
	case c.users == nil: // clients know these words, and carry on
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
	if c.users == nil {
		if string(name) != access.DefaultUser {
			return errWrongPassword
		}
		return nil
	}
	from := access.Source{User: string(name), Network: access.NetworkOf(c.socket.RemoteAddr()), Failed: c.failedSignIn}
	c.block(func() { err = c.server.options.Users.Check(from, password) })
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

// followUsers brings the connection's rights up to date.
func (c *conn) followUsers() {
	if c.users != c.server.options.Users.Table() {
		c.assume(*c.identity.Load())
	}
}

// takeRights gives the connection those that a user has now, or none if the name is empty.
func (c *conn) takeRights(name string) {
	c.users = c.server.options.Users.Table()
	switch user := c.users.Named(name); {
	case name == "":
		c.user = new(access.User)
	case user == nil:
		c.end(farewell{"NOAUTH the user " + name + " has been removed", readingTime})
	default:
		if c.inMulti() && !user.Includes(c.user) {
			c.tx.obstacle = refusal("NOPERM the user's rights were narrowed during the transaction")
		}
		c.user = user
	}
	c.right = c.user.Right
}
