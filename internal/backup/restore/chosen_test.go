package restore

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
)

func TestALargeWriteIsGivenUpOnlyOnceItCannotRun(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		attempt, giveUp := context.WithCancelCause(t.Context())
		defer giveUp(nil)
		var ran sync.Map // the first request with each ONCE id
		serve := func(conn net.Conn) {
			defer func() { _ = conn.Close() }()
			buf := make([]byte, 4096)
			for n, err := conn.Read(buf); err == nil; n, err = conn.Read(buf) {
				request, reply := string(buf[:n]), "$0\r\n\r\n"
				if words := strings.Split(request, "\r\n"); words[2] == "hello" {
					reply = "-ERR unknown command\r\n"
				} else if words[2] == "HS.DO" && attempt.Err() == nil {
					if arrives {
						ran.Store(words[8], request)
					}
					giveUp(errTooSlow)
					return
				} else if words[2] == "HS.DO" {
					if first, _ := ran.LoadOrStore(words[8], request); first != request {
						reply = "-ERR ONCE id was already used with other commands\r\n"
					}
				}
				_, _ = io.WriteString(conn, reply)
			}
		}
		server := dialMock(t, serve)
		u := &user{name: []byte("ann")}
		write := once(u, u.step(1, restores.LoadPut, []byte("large")))
		err := new(job).newSender(t.Context()).tryLarge(attempt, server, u, write).Err()
		if _, usedUp := ran.Load(write[3]); !usedUp || errors.Is(err, errTooSlow) == arrives || arrives && err != nil {
			t.Errorf("a write that has arrived (%t) gives %v, and its id is used up: %t", arrives, err, usedUp)
		}
	}
}

func dialMock(t *testing.T, serve func(net.Conn)) *load.Server {
	server, err := load.Dial(t.Context(), redis.Options{Addr: "127.0.0.1:1", DisableIdentity: true, Dialer: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server
}

// answerWrites serves a connection, and has a function answer each HS.DO.
func answerWrites(answer func(request []byte) string) func(net.Conn) {
	return func(conn net.Conn) {
		var request []byte
		for buf := make([]byte, 1<<20); ; {
			n, err := conn.Read(buf)
			if request = append(request, buf[:n]...); err != nil {
				return
			} else if _, size, _ := resp.ParseReply(request); size == 0 {
				continue
			}
			reply := "+"
			if strings.Contains(string(request), "hello") {
				reply = "-ERR unknown command"
			} else if strings.Contains(string(request), "HS.DO") {
				reply = answer(request)
			}
			request = nil
			_, _ = io.WriteString(conn, reply+"\r\n")
		}
	}
}

func TestAUserIsRestoredAlthoughTheirFormerHomeIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := dialMock(t, answerWrites(func([]byte) string { return "-TRYAGAIN: this region is cut off from the others" }))
		home.FallBackOn(dialMock(t, answerWrites(func([]byte) string { return "+OK" })))
		s := new(job).newSender(t.Context())
		if err := errors.Join(s.replace(home, &user{name: []byte("ann")}), s.flush()); err != nil {
			t.Error(err)
		}
	})
}

func TestARestoreSoonLeavesAHomeThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, home := time.Now(), dialMock(t, answerWrites(func([]byte) string { return "*1" })) // and no more
		home.FallBackOn(dialMock(t, answerWrites(func([]byte) string { return "+OK" })))
		s := new(job).newSender(t.Context())
		if err := errors.Join(s.replace(home, &user{name: []byte("ann")}), s.flush()); err != nil || time.Since(began) > 15*time.Second {
			t.Errorf("it takes %v (%v)", time.Since(began), err)
		}
	})
}

// An order may have given that erasure up. Its tombstone would then hide the user in every moment between the order and the restore.
func TestAChosenUserBringsNoTombstone(t *testing.T) {
	tombstone := layout.Tombstone([]byte("ann"), 5)
	for foreign, erasedAt := range map[bool]int64{false: 5, true: 0} {
		j := &job{foreign: foreign}
		u := j.userOf(&archive.Partition{Name: []byte("ann"), Effects: tombstone})
		if j.leaveErasureBehind(u); len(u.Writes) > 0 || u.Unkeyed > 0 || u.ErasedAt != erasedAt {
			t.Errorf("from another cluster (%t), the user has %+v", foreign, u.Load)
		}
	}
}
