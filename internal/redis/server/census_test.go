package server

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/redis/resp"
)

func TestACensusCountsRequestsHoweverTheyAreCut(t *testing.T) {
	var stream []byte
	for _, words := range [][]string{{"WATCH", "k"}, {"SET", "k", "\r\n*1\r\n$5\r\nMULTI\r\n"}, {"multi"}, {"UNWATCH"}, {"EXEC"}, {"MULTI", "x"}, {"GET", ""}} {
		stream = resp.AppendCommand(stream, words...)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		s, states := census{valid: true}, map[uint64]string{}
		for rest := stream; len(rest) > 0; {
			size := min(1+random.IntN(12), len(rest))
			s.follow(rest[:size])
			rest, states[s.begun] = rest[size:], fmt.Sprint(s.watching, s.inMulti)
		}
		const want = "1:true false 2:true false 3:true true 4:true true 5:false false 6:false false 7:false false]"
		if got := fmt.Sprint(states); !s.valid || s.amid || !strings.HasSuffix(got, want) {
			t.Fatalf("it went through %s, and ended as %+v", got, s)
		}
	}
	for _, odd := range []string{"PING\r\n", "*0\r\n", "*2\r\n$3\r\nGET\r\n$1\r\nkey\r\n", "*1\r\n$99\r\n" + strings.Repeat("x", maxHeadBytes)} {
		s := census{valid: true}
		if s.follow([]byte(odd)); s.valid {
			t.Errorf("it goes on after %q", odd)
		}
	}
}

type unreadableFile struct{ scratchFile }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, errors.New("a bad sector") }

func TestABatchThatCannotBeReadBackIsAnswered(t *testing.T) {
	thaw := make(chan struct{})
	defer close(thaw)
	frozen := func(f scratchFile) scratchFile { return &frozenFile{scratchFile: f, thaw: thaw} }
	unreadable := func(f scratchFile) scratchFile { return unreadableFile{f} }
	const refused = "-TRYAGAIN…"
	for name, c := range map[string]struct {
		fault func(scratchFile) scratchFile
		// The batch ends with these requests, and the rest comes after the fault.
		ending, rest string
		replies      []string
	}{
		"a hang":             {frozen, "", "", nil},
		"amid a name":        {unreadable, "*1\r\n$4\r\nPI", "NG\r\n", []string{"PONG"}},
		"amid a request":     {unreadable, "*2\r\n$4\r\nINCR\r\n$1", "\r\nk\r\n", []string{refused}},
		"amid a transaction": {unreadable, "*1\r\n$5\r\nMULTI\r\n", "INCR k\r\nEXEC\r\n", []string{refused, "QUEUED", refused}},
		"after a WATCH":      {unreadable, "*2\r\n$5\r\nWATCH\r\n$1\r\nk\r\n", "MULTI\r\nINCR k\r\nEXEC\r\n", []string{refused, "OK", "QUEUED", refused}},
	} {
		t.Run(name, func(t *testing.T) {
			const count = 2000
			r, p := startSpoolingRig(t, func(*Scratch, *limits) {})
			request := resp.AppendCommand(nil, "HS.DO", "k", "RUN", "3", "SET", "{k}v", strings.Repeat("x", 1000), "2", "INCR", "k")
			p.send("SET other v", "SCAN 0") // behind which all is spooled
			r.awaitSending("it waits", func(c *conn) bool { return c.queue.calls > 0 && c.socket.Unread() == 0 })
			p.sendRaw(strings.Repeat(string(request), count) + c.ending)
			r.awaitSending("all has arrived", func(conn *conn) bool {
				if conn.census.begun < 3+count || conn.socket.Unread() > 0 || len(conn.spool.tail) == spoolChunk {
					return false
				}
				conn.spool.file = c.fault(conn.spool.file)
				return true
			})
			r.resume()
			p.expect("OK", "[…]")
			for range count {
				p.expect(refused)
			}
			p.sendRaw(c.rest)
			p.expect(c.replies...)
			p.play("PING -> PONG")
			r.awaitIdle()
			p.play("INCR k -> 1\nMULTI -> OK\nINCR k -> QUEUED\nEXEC -> [2]")
		})
	}
}
