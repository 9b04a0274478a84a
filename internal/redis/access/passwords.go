package access

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// DefaultUser is meant by AUTH with only a password.
const DefaultUser = "default"

const (
	maxPasswordBytes = 1024
	// failureDelay is how long every failed attempt takes. It slows guessing, and
	// hides whether the user exists.
	failureDelay = 500 * time.Millisecond
	// An attempt waits for its turn to be hashed for turnTimeout, and then until floodGuesses others have
	// proved wrong. Right ones are hashed once for each user, so that wait ends too, however slow the node.
	turnTimeout  = time.Second
	floodGuesses = 4
	// rememberedWrong is how many of a user's wrong passwords need no second hash.
	rememberedWrong = 256
)

// The errors of Check.
var (
	ErrWrongPassword = errors.New("invalid username-password pair or user is disabled")
	ErrBusy          = errors.New("the node is at its limit of one password check at a time")
)

// Passwords checks passwords without letting clients burn the node's CPU.
//
// The slow hash is needed only until a user's password has been seen once.
// After that a fast salted digest, kept in memory, decides either way. Until
// then one attempt is hashed at a time, and a wrong one keeps its source's turn for all
// of failureDelay, so that a flood of guesses leaves the hash free for other sources. Wrong
// ones are remembered, so clients that retry an old password hold up nobody.
type Passwords struct {
	users      map[string]*credentials
	digestSalt []byte
	turn       turn
	sources    sourceTurns
	guesses    atomic.Uint64 // wrong passwords that have been hashed
}

type credentials struct {
	right  Right
	hash   passwordHash
	digest atomic.Pointer[[]byte]   // of the right password, once it has been seen
	wrong  atomic.Pointer[[][]byte] // digests, the latest first
}

// NewPasswords returns the checker for some users, or what is wrong with them.
func NewPasswords(users []User) (*Passwords, error) {
	p := &Passwords{users: make(map[string]*credentials), digestSalt: []byte(rand.Text()), turn: make(turn, 1)}
	p.sources.turns = make(map[Source]*sharedTurn)
	for _, user := range users {
		if err := user.Validate(); err != nil {
			return nil, err
		}
		if p.users[user.Name] != nil {
			return nil, fmt.Errorf("user %q is listed twice", user.Name)
		}
		hash, _ := parsePasswordHash(user.PasswordHash) // validated
		p.users[user.Name] = &credentials{right: user.Right, hash: hash}
		p.users[user.Name].wrong.Store(new([][]byte))
	}
	return p, nil
}

// Check returns a user's right, if the password is theirs. It may block.
func (p *Passwords) Check(from Source, password []byte) (Right, error) {
	user := p.users[from.User]
	if user == nil || !user.hash.admits(string(password)) {
		time.Sleep(failureDelay)
		return 0, ErrWrongPassword
	}
	// The password is the key, as in the slow hash, so whatever passes that has the right one's digest.
	mac := hmac.New(sha256.New, password)
	mac.Write(p.digestSalt)
	digest := mac.Sum(nil)

	penalty := time.After(failureDelay)
	if !user.decides(digest) {
		if err := p.learn(from, user, password, digest); err != nil {
			return 0, err
		}
	}
	if right := user.digest.Load(); right == nil || !hmac.Equal(digest, *right) {
		<-penalty
		return 0, ErrWrongPassword
	}
	return user.right, nil
}

// learn finds out whether a password is right, unless another attempt does so meanwhile.
func (p *Passwords) learn(from Source, user *credentials, password, digest []byte) error {
	ended := make(chan struct{})
	defer close(ended)
	impatient := p.impatience(ended)
	own, leave := p.sources.join(from)
	defer leave()
	if !own.await(impatient) {
		return ErrBusy
	}
	defer own.end()
	if user.decides(digest) {
		return nil
	} else if !p.turn.await(impatient) {
		return ErrBusy
	}
	penalty, hashed := time.After(failureDelay), !user.decides(digest)
	if hashed {
		if user.hashAndNote(password, digest); user.digest.Load() == nil {
			p.guesses.Add(1)
		}
	}
	if p.turn.end(); hashed && user.digest.Load() == nil {
		<-penalty
	}
	return nil
}

// impatience says when an attempt that begins now should stop waiting, unless it has ended.
func (p *Passwords) impatience(ended <-chan struct{}) <-chan time.Time {
	impatient, enough := make(chan time.Time, 1), p.guesses.Load()+floodGuesses
	go func() {
		for {
			select {
			case <-ended:
				return
			case now := <-time.After(turnTimeout):
				if p.guesses.Load() >= enough {
					impatient <- now
					return
				}
			}
		}
	}()
	return impatient
}

// hashAndNote needs the node's turn.
func (c *credentials) hashAndNote(password, digest []byte) {
	if c.hash.matches(string(password)) {
		c.digest.Store(&digest)
		return
	}
	wrong := append([][]byte{digest}, *c.wrong.Load()...)
	c.wrong.Store(new(wrong[:min(len(wrong), rememberedWrong)]))
}

// decides reports whether a password's digest is enough to tell if it is right.
func (c *credentials) decides(digest []byte) bool {
	return c.digest.Load() != nil || slices.ContainsFunc(*c.wrong.Load(), func(wrong []byte) bool { return hmac.Equal(wrong, digest) })
}
