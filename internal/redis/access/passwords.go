package access

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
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

// A secret is one of a user's passwords.
type secret struct {
	text   string // of the hash
	hash   passwordHash
	digest atomic.Pointer[[]byte]   // of the password, once it has been seen
	wrong  atomic.Pointer[[][]byte] // digests, the latest first
}

func newSecret(validHash string) *secret {
	s := &secret{text: validHash}
	s.hash, _ = parsePasswordHash(validHash)
	s.wrong.Store(new([][]byte))
	return s
}

type secrets []*secret

// Check returns the one of the user's hashes that a password has. It may block, but does not let clients burn the node's CPU.
//
// The slow hash is needed only until a password has been seen once.
// After that a fast salted digest, kept in memory, decides either way. Until
// then one attempt is hashed at a time, and a wrong one keeps its source's turn for all
// of failureDelay, so that a flood of guesses leaves the hash free for other sources. Wrong
// ones are remembered, so clients that retry an old password hold up nobody.
func (u *Users) Check(from Source, password []byte) (hash string, _ error) {
	// The password is the key, as in the slow hash, so whatever passes that has the right one's digest.
	mac := hmac.New(sha256.New, password)
	mac.Write(u.digestSalt)
	digest := mac.Sum(nil)

	penalty := time.After(failureDelay)
	if candidates := u.Table().candidates(from.User, password); !candidates.decide(digest) {
		if err := u.learn(from, candidates, password, digest); err != nil {
			return "", err
		}
	}
	right := u.Table().candidates(from.User, password).find(digest) // it may have been withdrawn meanwhile
	if right == nil {
		<-penalty
		return "", ErrWrongPassword
	}
	return right.text, nil
}

// learn finds out whether a password is right, unless another attempt does so meanwhile.
func (u *Users) learn(from Source, candidates secrets, password, digest []byte) error {
	ended := make(chan struct{})
	defer close(ended)
	impatient := u.impatience(ended)
	own, leave := u.sources.join(from)
	defer leave()
	if !own.await(impatient) {
		return ErrBusy
	}
	defer own.end()
	if candidates.decide(digest) {
		return nil
	} else if !u.turn.await(impatient) {
		return ErrBusy
	}
	penalty, hashed := time.After(failureDelay), !candidates.decide(digest)
	for _, s := range candidates {
		if !s.decides(digest) && !candidates.include(digest) {
			s.hashAndNote(password, digest)
		}
	}
	guessed := hashed && !candidates.include(digest)
	if guessed {
		u.guesses.Add(1)
	}
	if u.turn.end(); guessed {
		<-penalty
	}
	return nil
}

// impatience says when an attempt that begins now should stop waiting, unless it has ended.
func (u *Users) impatience(ended <-chan struct{}) <-chan time.Time {
	impatient, enough := make(chan time.Time, 1), u.guesses.Load()+floodGuesses
	go func() {
		for {
			select {
			case <-ended:
				return
			case now := <-time.After(turnTimeout):
				if u.guesses.Load() >= enough {
					impatient <- now
					return
				}
			}
		}
	}()
	return impatient
}

// hashAndNote needs the node's turn.
func (s *secret) hashAndNote(password, digest []byte) {
	if s.hash.matches(string(password)) {
		s.digest.Store(&digest)
		return
	}
	wrong := append([][]byte{digest}, *s.wrong.Load()...)
	s.wrong.Store(new(wrong[:min(len(wrong), rememberedWrong)]))
}

// decides reports whether a password's digest is enough to tell if it is this one.
func (s *secret) decides(digest []byte) bool {
	return s.digest.Load() != nil || slices.ContainsFunc(*s.wrong.Load(), func(wrong []byte) bool { return hmac.Equal(wrong, digest) })
}

// find returns the one that a digest is known to be that of, or nil.
func (all secrets) find(digest []byte) *secret {
	for _, s := range all {
		if right := s.digest.Load(); right != nil && hmac.Equal(digest, *right) {
			return s
		}
	}
	return nil
}

// include reports whether there is one.
func (all secrets) include(digest []byte) bool { return all.find(digest) != nil }

// decide reports whether include is sure to be right about a digest.
func (all secrets) decide(digest []byte) bool {
	return all.include(digest) || !slices.ContainsFunc(all, func(s *secret) bool { return !s.decides(digest) })
}
