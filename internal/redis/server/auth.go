package server

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	defaultUser = "default"

	// failureDelay is how long every failed attempt takes. It slows guessing, and
	// hides whether the user exists.
	failureDelay = 500 * time.Millisecond
	// turnTimeout is how long an attempt waits for its turn to be hashed.
	turnTimeout = time.Second

	errWrongPassword refusal = "WRONGPASS invalid username-password pair or user is disabled."
	errAuthBusy      refusal = tryAgain + "the node is at its limit of one password check at a time"
)

// passwords checks passwords without letting clients burn the node's CPU.
//
// The slow hash is needed only until a user's password has been seen once.
// After that a fast salted digest, kept in memory, decides either way. Until
// then one attempt is hashed at a time, and a wrong one keeps its turn for all
// of failureDelay, so that a flood of guesses costs a fraction of one core.
type passwords struct {
	users      map[string]*credentials
	digestSalt []byte
	turn       chan struct{}
}

type credentials struct {
	right  Right
	hash   passwordHash
	digest atomic.Pointer[[]byte] // of the right password, once it has been seen
}

func newPasswords(users []User) (*passwords, error) {
	p := &passwords{users: make(map[string]*credentials), digestSalt: []byte(rand.Text()), turn: make(chan struct{}, 1)}
	for _, user := range users {
		if err := user.Validate(); err != nil {
			return nil, err
		}
		if p.users[user.Name] != nil {
			return nil, fmt.Errorf("user %q is listed twice", user.Name)
		}
		hash, _ := parsePasswordHash(user.PasswordHash) // validated
		p.users[user.Name] = &credentials{right: user.Right, hash: hash}
	}
	return p, nil
}

// check returns a user's right, if the password is theirs. It may block.
func (p *passwords) check(name, password []byte) (Right, error) {
	user := p.users[string(name)]
	if user == nil || !user.hash.admits(string(password)) {
		time.Sleep(failureDelay)
		return 0, errWrongPassword
	}
	// The password is the key, as in the slow hash, so whatever passes that has the right one's digest.
	mac := hmac.New(sha256.New, password)
	mac.Write(p.digestSalt)
	digest := mac.Sum(nil)

	penalty := time.After(failureDelay)
	if user.digest.Load() == nil {
		select {
		case p.turn <- struct{}{}:
		case <-time.After(turnTimeout):
			return 0, errAuthBusy
		}
		if user.digest.Load() == nil { // else learned while this attempt waited
			penalty = time.After(failureDelay)
			if !user.hash.matches(string(password)) {
				<-penalty
				<-p.turn
				return 0, errWrongPassword
			}
			user.digest.Store(&digest)
		}
		<-p.turn
	}
	if !hmac.Equal(digest, *user.digest.Load()) {
		<-penalty
		return 0, errWrongPassword
	}
	return user.right, nil
}

// auth runs AUTH [username] password.
func (c *conn) auth(args [][]byte) error {
	name := []byte(defaultUser)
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
		if string(name) != defaultUser {
			return errWrongPassword
		}
		return nil
	}
	c.block(func() { id.right, err = c.server.passwords.check(name, password) })
	if err != nil {
		// The name is left out, in case a password was typed in its place.
		c.server.options.Logger.Debug("authentication failed", "client", c.socket.RemoteAddr())
		c.server.authFailures.Add(1)
	}
	id.user = string(name)
	return err
}
