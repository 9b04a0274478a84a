package access

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
)

// Users are those who may sign in to a process. Any goroutine may use them.
type Users struct {
	table atomic.Pointer[Table]

	digestSalt []byte
	turn       turn
	sources    sourceTurns
	guesses    atomic.Uint64 // wrong passwords that have been hashed
}

// A Table is the users at one time. It is immutable.
type Table struct {
	users   map[string]*User
	secrets map[string]*secret // by their hashes
}

// NewUsers returns some users, or what is wrong with them.
func NewUsers(list []User) (*Users, error) {
	u := &Users{digestSalt: []byte(rand.Text()), turn: make(turn, 1)}
	u.sources.turns = make(map[Source]*sharedTurn)
	u.table.Store(new(Table))
	return u, u.Replace(list)
}

// Replace changes who the users are, unless something is wrong with the new ones. A password that stays needs
// no slow hash again.
func (u *Users) Replace(list []User) error {
	last, next := u.Table(), &Table{users: map[string]*User{}, secrets: map[string]*secret{}}
	for _, user := range list {
		if err := user.Validate(); err != nil {
			return err
		} else if next.users[user.Name] != nil {
			return fmt.Errorf("user %q is listed twice", user.Name)
		}
		next.users[user.Name] = &user
		for _, text := range user.PasswordHashes {
			if next.secrets[text] = last.secrets[text]; next.secrets[text] == nil {
				next.secrets[text] = newSecret(text)
			}
		}
	}
	u.table.Store(next)
	return nil
}

// Table returns the present users. It is nil if u is, which means that access is open.
func (u *Users) Table() *Table {
	if u == nil {
		return nil
	}
	return u.table.Load()
}

// anyone is the user of a process that has none.
var anyone = &User{Name: DefaultUser, Right: Admin}

// Named returns a user, or nil.
func (t *Table) Named(name string) *User {
	if t == nil {
		return anyone
	}
	return t.users[name]
}

// candidates returns those of a user's secrets that a password could be.
func (t *Table) candidates(name string, password []byte) (found secrets) {
	if user := t.users[name]; user != nil {
		for _, text := range user.PasswordHashes {
			found = append(found, t.secrets[text])
		}
	}
	return slices.DeleteFunc(found, func(s *secret) bool { return !s.hash.admits(string(password)) })
}
