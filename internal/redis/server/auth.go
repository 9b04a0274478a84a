package server

import (
	"errors"
	"slices"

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
	c.block(func() { id.passwordHash, err = c.server.options.Users.Check(from, password) })
	if !c.wrote.Load() { // so a resend could repeat nothing
		c.input.Excuse(c.now)
	}
	if c.auditSignIn(from.User, err); err != nil {
		c.failedSignIn = true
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

// anonymous reports whether the connection has yet to sign in. One whose password has been removed has no right either.
// But it may have written, and would send that again if it were closed or held up as a stranger is.
func (c *conn) anonymous() bool { return c.right == 0 && c.identity.Load().user == "" }

// takeRights gives the connection those that its user has now, if it has signed in with a password that still holds.
func (c *conn) takeRights(id *identity) {
	c.users = c.server.options.Users.Table()
	defer c.followRights(c.user)
	switch user := c.users.Named(id.user); {
	case id.user == "", user != nil && c.users != nil && !slices.Contains(user.PasswordHashes, id.passwordHash):
		c.user = new(access.User)
	case user == nil:
		c.end(farewell{"NOAUTH the user " + id.user + " has been removed", readingTime})
	default:
		if c.inMulti() && !user.Includes(c.user) {
			c.tx.Obstacle = refusal("NOPERM the user's rights were narrowed during the transaction")
		}
		c.user = user
	}
	c.right = c.user.Right
}
