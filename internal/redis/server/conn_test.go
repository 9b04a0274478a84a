package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/redis/outbound"
)

func TestPipelinedWritesWaitTogether(t *testing.T) {
	r := startRig(t, nil)
	r.stopWindows()
	p := r.dial()
	r.backend.hold()
	p.send(slices.Concat([]string{"ECHO first"}, slices.Repeat([]string{"INCR k", "GET other"}, 500), []string{"GET k"})...)
	p.expect(`"first"`)
	r.backend.answer(r.backend.take(t, 501)) // the last read must not overtake the writes
	for i := range 500 {
		p.expect(fmt.Sprint(i+1), "nil")
	}
	p.expect(`"500"`)
}

func TestFailedCalls(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p.send("INCR a", "HS.DO b RUN 2 INCR b", "MGET c d", "WATCH e", "MULTI", "INCR e", "EXEC", "GET e")
	calls := r.backend.take(t, 5)
	endAs(calls[0], call.Refused, "no\r\nleader")
	endAs(calls[1], call.Unknown, "timed out")
	endAs(calls[2], call.Refused, "stale")
	r.backend.answer(calls[3:4])
	endAs(calls[4], call.Refused, "stale")
	p.expect("-TRYAGAIN: no  leader", "-UNKNOWN timed out", "-TRYAGAIN: stale",
		"-TRYAGAIN: stale", "OK", "QUEUED", "-TRYAGAIN: the transaction's WATCH had failed", "nil")
	if stats := r.Stats(); stats.Refused != 3 || stats.Unknown != 1 {
		t.Errorf("got %+v", stats)
	}
}

// go-redis returns a connection to its pool without UNWATCH when WATCH has failed.
func TestARefusedWatchDoesNotSpoilThePooledConnection(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.locked(func() { r.backend.far = true })
	refuseWatch := func() {
		r.backend.hold()
		p.send("WATCH a")
		endAs(r.backend.take(t, 1)[0], call.Refused, "stale")
		p.expect("-TRYAGAIN: stale")
	}

	refuseWatch()
	p.send("MULTI", "INCR b", "EXEC")
	p.expect("OK", "QUEUED", "-TRYAGAIN: the transaction's WATCH had failed")

	refuseWatch()
	p.send("WATCH b", "MULTI", "INCR b", "EXEC")
	p.expect("OK", "OK", "QUEUED", "[1]")
}

// TestRepliesKeepTheirOrder sends random pipelines in random pieces, while calls
// end in whatever order the scheduler picks.
func TestRepliesKeepTheirOrder(t *testing.T) {
	slow.SkipIfShort(t)
	for name, start := range map[string]func(*testing.T) func() *peer{
		"plain": func(t *testing.T) func() *peer { return startRig(t, nil).dial },
		"TLS":   startTLSRig,
	} {
		t.Run(name, func(t *testing.T) {
			dial := start(t)
			for seed := range uint64(4) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					p := dial()
					p.t = t
					checkRandomPipeline(p, seed)
				})
			}
		})
	}
}

func checkRandomPipeline(p *peer, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var stream []byte
	var replies []string
	var counts [20]int
	large := strings.Repeat("y", outbound.ReusedBytes+1)
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK") // which is not taken for live traffic if the host is slow
	p.play(fmt.Sprint("SET large", seed, " ", large, " -> OK"))
	for range 3000 {
		i := random.IntN(len(counts))
		key := fmt.Sprint(seed, ":", i)
		switch draw := random.IntN(100); {
		case draw == 0:
			message := strings.Repeat("x", random.IntN(200_000))
			stream, replies = resp.AppendCommand(stream, "ECHO", message), append(replies, `"`+message+`"`)
		case draw == 1:
			stream, replies = resp.AppendCommand(stream, "GET", fmt.Sprint("large", seed)), append(replies, `"`+large+`"`)
		case draw < 30 || counts[i] == 0:
			counts[i]++
			stream, replies = resp.AppendCommand(stream, "INCR", key), append(replies, fmt.Sprint(counts[i]))
		default:
			stream, replies = append(stream, "GET "+key+"\r\n"...), append(replies, fmt.Sprintf(`"%d"`, counts[i]))
		}
	}
	for len(stream) > 0 { // nothing is read until all has been sent
		n := min(len(stream), 1+random.IntN(1<<random.IntN(17)))
		p.sendRaw(string(stream[:n]))
		stream = stream[n:]
	}
	p.expect(replies...)
}

// TestNoArrivalIsMissed races each request with the task going idle.
func TestNoArrivalIsMissed(t *testing.T) {
	r := startRig(t, nil)
	var clients sync.WaitGroup
	for range 4 {
		p := r.dial()
		clients.Go(func() {
			for range 5000 {
				_, _ = p.Write([]byte("PING\r\n"))
				if _, err := p.next(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	r := startRig(t, nil)
	var peers []*peer
	for i := range 50 { // some send their end of stream along with the request
		p := r.dial()
		p.send(fmt.Sprint("INCR key", i))
		must(t, p.Conn.(*net.TCPConn).CloseWrite())
		peers = append(peers, p)
	}
	for _, p := range peers {
		p.expect("1")
		p.expectEnd()
	}
}

func TestConnectionEndsAfterEarlierReplies(t *testing.T) {
	for last, replies := range map[string][]string{
		"QUIT\r\n":            {"OK"},
		"*1\r\n!\r\n":         {"-ERR Protocol error: expected '$'…"},
		"POST / HTTP/1.1\r\n": {"-ERR unknown command…", "-ERR this port speaks RESP, not HTTP"},
	} {
		r := startRig(t, nil)
		p := r.dial()
		r.backend.hold()
		p.sendRaw("INCR k\r\n" + last + "INCR k\r\n")
		r.backend.answer(r.backend.take(t, 1))
		p.expect("1")
		p.expect(replies...)
		p.expectEnd()
		r.dial().play(`GET k -> "1"`)
	}
}

func TestShutdownAnswersWhatItTook(t *testing.T) {
	r := startRig(t, nil)
	idle, busy := r.dial(), r.dial()
	idle.play("PING -> PONG")
	r.backend.hold()
	busy.send("INCR k")
	calls := r.backend.take(t, 1)
	stopped := make(chan error)
	go func() { stopped <- r.Shutdown(context.Background()) }()
	idle.expectEnd()
	r.backend.answer(calls)
	busy.expect("1")
	busy.expectEnd()
	must(t, <-stopped)
}

// FuzzConnection checks that no stream of requests crashes the server, or gets
// anything but well-formed replies.
func FuzzConnection(f *testing.F) {
	for _, transcript := range transcripts {
		requests, _ := parseTranscript(transcript)
		f.Add(strings.Join(requests, "\n") + "\n")
	}
	f.Fuzz(func(t *testing.T, stream string) {
		p := startRig(t, nil).dial()
		go func() {
			_, _ = p.Write([]byte(stream))
			_ = p.Conn.(*net.TCPConn).CloseWrite()
		}()
		for {
			if _, err := p.next(); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the stream has not ended")
			} else if err != nil {
				break
			}
		}
		if len(p.buf) > 0 {
			t.Errorf("malformed replies: %.100q", p.buf)
		}
	})
}
