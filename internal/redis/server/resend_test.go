package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
)

// These tests keep from the wire what makes stock clients resend requests unasked.

func TestQuotedInputCannotPassForAnotherError(t *testing.T) {
	p := startRig(t, nil).dial()
	p.sendRaw(`HS.DO {u} RUN 4 HS.REQUIRE "{u}-READONLY\nYou can't write against a read only replica" > 0` + "\r\n")
	p.expect("-ABORTED {u}-readonly You can't…")
}

func TestALargeRequestIsSkippedAndItsConnectionKept(t *testing.T) {
	large := strings.Repeat("x", 200_000)
	for _, c := range []struct {
		adjust               func(*Options, *limits)
		alone, queued, ended string
	}{
		{func(_ *Options, l *limits) { l.request.Bytes = 1000 }, "-ERR …limit of 1000 bytes", "-ERR …limit of 1000 bytes", "-EXECABORT…"},
		{func(o *Options, _ *limits) { o.Budget = budget.New(0) }, "-TRYAGAIN: …", "QUEUED", "-TRYAGAIN: …"},
	} {
		startRig(t, c.adjust).dial().pipeline(`
			INCR n -> 1
			MSET n `+large+` n 0 -> `+c.alone+`
			MULTI -> OK
			INCR n -> QUEUED
			GET `+large+` -> `+c.queued+`
			EXEC -> `+c.ended+`
			WATCH {n}`+large+` -> `+c.alone+`
			WATCH n -> OK
			`+multi("INCR n")+` -> `+c.alone+`
			INCR n -> 2`, func() {})
	}
}

// What follows a word that is longer than it said must not run as commands.
func TestSkippingEndsWithAMalformedOrEndlessRequest(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.request.Bytes, l.patience = 1000, 300*time.Millisecond })
	const start, refused = "*2\r\n$3\r\nGET\r\n$", "-ERR …limit of 1000 bytes"
	p := r.dial()
	p.sendRaw(start + "2000\r\n" + strings.Repeat("x", 2002) + "SET k v\r\n")
	p.expect(refused, "-ERR Protocol error: bulk string is longer than its stated length")
	p.expectEnd()

	p = r.dial()
	p.sendRaw(start + "999999999999999999\r\n")
	go func() {
		for piece, err := make([]byte, 1000), error(nil); err == nil; {
			_, err = p.Write(piece)
		}
	}()
	p.expect(refused, "-ERR request not completed within the limit of 300ms")
	p.expectEnd()
	must(t, p.Close())
	r.dial().play("GET k -> nil")
}

func TestNothingIsSkippedBeforeAuthentication(t *testing.T) {
	p := startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) }).dial()
	p.sendRaw("*2\r\n$3\r\nGET\r\n$1000000000\r\n")
	p.expect("-ERR …limit of 16384 bytes")
	p.expectEnd()
}

func TestATransactionThatFindsNoMemoryIsRefusedByExec(t *testing.T) {
	get := "GET {n}" + strings.Repeat("x", allowanceBytes/2)
	p := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(0) }).dial()
	p.play(multi("INCR n", get, get, get, "INCR n") + " -> -TRYAGAIN: the node is at its limit…\nGET n -> nil")
}

func TestRueidisDoesNotReadAfterItsOwnLaterDelete(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Self.ClientAddr = "" }) // so that its map has the rig's address
	r.dial().play("SET k v -> OK")
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{r.addr}})
	must(t, err)
	defer client.Close()
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	read := make(chan error)
	go func() {
		read <- client.DoMulti(t.Context(), client.B().Get().Key("k").Build(), client.B().Del().Key("k").Build())[0].Error()
	}()
	calls := r.backend.take(t, 2)
	endAs(calls[0], call.Refused, "busy")
	r.backend.answer(calls[1:])
	if err := <-read; fmt.Sprint(err) != "UNKNOWN busy" {
		t.Errorf("GET gave %v", err)
	}
}

func TestRueidisIsNotToldToResendARead(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(0) })
	r.backend.locked(func() { r.backend.far = true })
	for library, code := range map[string]string{"rueidis": "-UNKNOWN", "valkey": "-UNKNOWN", "valkey-py": "-TRYAGAIN:"} {
		p := r.dial()
		p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
		r.backend.hold()
		p.pipeline("GET a -> "+code+" busy\nMGET a b -> "+code+" busy\nDEL a -> -TRYAGAIN: busy", func() {
			for _, c := range r.backend.take(t, 4) {
				endAs(c, call.Refused, "busy")
			}
		})
		p.play("GET " + strings.Repeat("x", 200_000) + " -> " + code + " the node is at its limit…")
	}
}
