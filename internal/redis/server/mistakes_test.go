package server

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/redis/command"
)

func TestATransactionDoesNotOutliveAMistakeInIt(t *testing.T) {
	startRig(t, nil).dial().play(`
		MULTI -> OK
		WATCH k -> -ERR Command 'watch' not allowed inside a transaction
		INCR k -> QUEUED
		EXEC -> -EXECABORT…
		WATCH -> -ERR wrong number of arguments…
		MULTI -> OK
		INCR k -> QUEUED
		EXEC -> -ERR wrong number of arguments for 'watch' command
		MULTI -> OK
		INCR k -> QUEUED
		EXEC x -> -EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command
		INCR k -> 1
		EXEC -> -ERR EXEC without MULTI`)
}

func TestTrimmingNothingLeavesAWatchAlone(t *testing.T) {
	startRig(t, nil).dial().play(`
		RPUSH l a b -> 2
		WATCH l -> OK
		LTRIM l 0 -1 -> OK
		MULTI -> OK
		LPOP l -> QUEUED
		EXEC -> ["a"]`)
}

func TestAPartitionIsNotNamedByAnOversizedKey(t *testing.T) {
	key := strings.Repeat("k", command.MaxKeyBytes+1)
	startRig(t, nil).dial().play(`
		HS.MOVE ` + key + ` east PIN -> -ERR key…
		HS.DO ` + key + ` ONCE id RUN 2 DEL ` + key + ` -> -ERR key…`)
}

func TestAStringWithThePasswordsHashNeitherGetsInNorLocksItOut(t *testing.T) {
	long := strings.Repeat("p", sha256.BlockSize+1)
	sum := sha256.Sum256([]byte(long))
	for name, c := range map[string]struct{ password, twin string }{
		"padded": {password: "secret", twin: "secret\x00"},
		"digest": {password: long, twin: string(sum[:])},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hash, err := hashPassword(c.password, 10)
			must(t, err)
			p, err := newPasswords([]User{{"u", hash, Read}})
			must(t, err)
			for range 2 {
				if _, err := p.check(source{user: "u"}, []byte(c.twin)); err == nil {
					t.Error("the wrong password got in")
				}
				_, err = p.check(source{user: "u"}, []byte(c.password))
				must(t, err)
			}
		})
	}
	if _, err := hashPassword("secret\x00", 10); err == nil {
		t.Error("a password that can never get in was hashed")
	}
}
