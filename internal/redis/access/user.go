// Package access has users, their rights, and the check of their passwords.
package access

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/data/command"
)

// A User is a name that clients can authenticate as. AUTH with only a password
// means the user named "default".
type User struct {
	Name string
	// PasswordHashes come from HashPassword. There are two while one replaces the other.
	PasswordHashes []string
	Right          Right
	// Keys, unless nil, are all that the user may touch.
	Keys command.KeyPatterns
	// NoMove keeps the user's reads and writes from moving any home.
	NoMove bool
	// NoErase denies the user HS.ERASE.
	NoErase bool
}

// Right is what a user may do. Write includes Once and Read, and Admin includes all.
type Right uint8

// The rights. A connection that has yet to authenticate has none.
const (
	// Once touches keys only by HS.DO, and writes only under ONCE. So nothing that its
	// library sends again can run twice, and it has no WATCH for that to drop.
	Once Right = iota + 1
	Read
	Write
	Admin
)

var rightNames = []string{"none", "once", "read", "write", "admin"}

func (r Right) String() string {
	if r > Admin {
		return "invalid"
	}
	return rightNames[r]
}

// MarshalText implements encoding.TextMarshaler.
func (r Right) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Right) UnmarshalText(text []byte) error {
	i := slices.Index(rightNames, string(text))
	if i < int(Once) {
		return fmt.Errorf("right %q is not one of read, once, write and admin", text)
	}
	*r = Right(i)
	return nil
}

// Validate reports what is wrong with the user, without quoting the hash.
func (u User) Validate() error {
	if u.Name == "" || !IsPlainWord([]byte(u.Name)) {
		return fmt.Errorf("user name %q must be printable ASCII without spaces", u.Name)
	}
	if u.Right < Once || u.Right > Admin {
		return fmt.Errorf("user %q needs a right: read, once, write or admin", u.Name)
	}
	if len(u.PasswordHashes) == 0 || len(u.PasswordHashes) > 2 {
		return fmt.Errorf("user %q needs a password_hash, or one or two password_hashes", u.Name)
	}
	for _, text := range u.PasswordHashes {
		if _, err := parsePasswordHash(text); err != nil {
			return fmt.Errorf("user %q: %w", u.Name, err)
		}
	}
	const maxPatterns, maxPatternBytes = 64, 256
	unfit := func(pattern []byte) bool { return len(pattern) == 0 || len(pattern) > maxPatternBytes }
	switch {
	case u.NoErase && u.Right == Admin:
		return fmt.Errorf("user %q cannot have erase = false, as the admin right can erase by a restore", u.Name)
	case u.Keys == nil:
	case u.Right == Admin:
		return fmt.Errorf("user %q cannot be held to keys, as the admin right can export and restore them all", u.Name)
	case len(u.Keys) == 0 || len(u.Keys) > maxPatterns || slices.ContainsFunc(u.Keys, unfit):
		return fmt.Errorf("user %q: keys must have 1 to %d patterns of 1 to %d bytes", u.Name, maxPatterns, maxPatternBytes)
	}
	return nil
}

// Includes reports whether the user is sure to be allowed all that another is.
func (u User) Includes(other *User) bool {
	beyond := func(pattern []byte) bool {
		return !slices.ContainsFunc(u.Keys, func(own []byte) bool { return bytes.Equal(own, pattern) })
	}
	return u.Right >= other.Right && (other.NoErase || !u.NoErase) && (u.Keys == nil || other.Keys != nil && !slices.ContainsFunc(other.Keys, beyond))
}

// HMAC pads a short key with zeros, and replaces a long one with its SHA-256. So other strings have a
// password's hash: itself with zeros added, and if it is long, that short digest. No short password may
// therefore end in a zero, and a hash says which kind its password is. A short one's says so in its
// salt, where v0.6.0 takes no notice, so that one file serves both releases amid an upgrade.
const (
	hashScheme      = "pbkdf2-sha256"
	longHashScheme  = hashScheme + "-long"
	shortSaltPrefix = "short."
	hashIterations  = 600_000
)

// HashPassword returns a salted hash of the password, for User.PasswordHashes.
func HashPassword(password string) (string, error) { return HashAtCost(password, hashIterations) }

// HashAtCost is HashPassword with a number of iterations, for tests that cannot wait.
func HashAtCost(password string, iterations int) (string, error) {
	if password == "" || len(password) > maxPasswordBytes {
		return "", fmt.Errorf("a password must have 1 to %d bytes", maxPasswordBytes)
	}
	if padded(password) {
		return "", errors.New("a password must not end in a zero byte")
	}
	scheme, salt := hashScheme, []byte(shortSaltPrefix+rand.Text())
	if len(password) > sha256.BlockSize {
		scheme, salt = longHashScheme, salt[len(shortSaltPrefix):]
	}
	key, err := pbkdf2.Key(sha256.New, password, salt, iterations, sha256.Size)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s:%d:%s:%s", scheme, iterations, salt, base64.RawURLEncoding.EncodeToString(key)), nil
}

func padded(password string) bool {
	return len(password) <= sha256.BlockSize && strings.HasSuffix(password, "\x00")
}

var errFormerHash = errors.New("the password hash is of v0.6.0 or older, and may admit another string than the password: " +
	"replace it with one from this release's `homestead hash-password`, which v0.6.0 accepts too")

type passwordHash struct {
	long       bool
	iterations int
	salt, key  []byte
}

func parsePasswordHash(text string) (passwordHash, error) {
	if parts := strings.Split(text, ":"); len(parts) == 4 && (parts[0] == hashScheme || parts[0] == longHashScheme) {
		iterations, _ := strconv.Atoi(parts[1])
		key, err := base64.RawURLEncoding.DecodeString(parts[3])
		if err == nil && len(key) == sha256.Size && 0 < iterations && iterations <= 10*hashIterations {
			if parts[0] == hashScheme && !strings.HasPrefix(parts[2], shortSaltPrefix) {
				return passwordHash{}, errFormerHash
			}
			return passwordHash{parts[0] == longHashScheme, iterations, []byte(parts[2]), key}, nil
		}
	}
	return passwordHash{}, errors.New("the password hash is not of the form " + hashScheme + ":ITERATIONS:SALT:KEY")
}

// admits reports whether a string is of the password's kind, and so worth hashing.
func (h passwordHash) admits(password string) bool {
	return len(password) <= maxPasswordBytes && !padded(password) && h.long == (len(password) > sha256.BlockSize)
}

// matches is slow by design.
func (h passwordHash) matches(password string) bool {
	key, err := pbkdf2.Key(sha256.New, password, h.salt, h.iterations, sha256.Size)
	return err == nil && subtle.ConstantTimeCompare(key, h.key) == 1
}

// IsPlainWord reports whether s can stand as one field of a line of text.
func IsPlainWord(s []byte) bool {
	return !slices.ContainsFunc(s, func(c byte) bool { return c < '!' || c > '~' })
}
