package server

import (
	"strings"
	"testing"
)

func TestSendsAreCheckedAtTheSocket(t *testing.T) {
	t.Parallel()
	startRig(t, nil).dial().play(`
		HS.SEND INCR b -> -ERR HS.SEND is allowed only inside HS.DO or MULTI
		HS.DO a RUN 2 DECR a 3 HS.SEND INCR b -> ["…" [-1 OK]]
		HS.DO a RUN 2 DECR a 3 HS.SEND GET b -> -ERR HS.SEND takes a command that writes…
		HS.DO a RUN 2 DECR a 4 HS.SEND HS.SEND INCR b -> -ERR HS.SEND takes…
		HS.DO a RUN 2 DECR a 4 HS.SEND DEL b c -> -CROSSSLOT…
		HS.DO a RUN 5 HS.SEND EVALSHA 00 1 b -> -NOSCRIPT…
		HS.DO a NOWRITE RUN 3 HS.SEND INCR b -> -ERR NOWRITE…
		MULTI -> OK
		HS.SEND INCR b -> QUEUED
		EXEC -> -EXECABORT Transaction discarded because HS.SEND needs a sender…
		MULTI -> OK
		HS.SEND INCR b -> QUEUED
		DEL a c -> QUEUED
		EXEC -> -CROSSSLOT…
		MULTI -> OK
		DECR a -> QUEUED
		HS.SEND INCR b c -> -ERR wrong number of arguments…
		EXEC -> -EXECABORT…
		MULTI -> OK
		HS.SEND INCR b -> QUEUED
		DECR a -> QUEUED
		EXEC -> [OK -2]`)
}

func TestBadOrdersForFeedsAreRefused(t *testing.T) {
	t.Parallel()
	startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) }).dial().play(`
		HS.FEED LIST -> -NOAUTH…
		AUTH reader reader-secret -> OK
		HS.DO a RUN 3 HS.SEND INCR b -> -NOPERM…
		HS.FEED LIST -> []
		AUTH default-secret -> OK
		HS.FEED CREATE f MATCH * -> -NOPERM…
		HS.FEED DROP f -> -NOPERM…
		HS.DO a RUN 7 HS.SEND HS.LOAD b 0 0 clear * -> -NOPERM…
		AUTH root root-secret -> OK
		HS.FEED CREATE f -> -ERR HS.FEED takes…
		HS.FEED CREATE f MATCH -> -ERR HS.FEED takes…
		HS.FEED CREATE f} MATCH * -> -ERR a feed's name…
		HS.FEED CREATE f MATCH * STREAMS 0 -> -ERR STREAMS must be from 1 to 1024
		HS.FEED CREATE f MATCH * RETAIN 1d -> -ERR RETAIN must be…
		HS.FEED CREATE f` + strings.Repeat(" MATCH *", 9) + ` -> -ERR a feed can have 8 patterns…
		HS.FEED INFO f -> -ERR no such feed
		HS.FEED DROP f -> 0`)
}

func TestWorkersCallsAreMarked(t *testing.T) {
	t.Parallel()
	r := startRig(t, func(o *Options, _ *limits) {
		list := testUserList(t)
		for i := range list {
			list[i].NoMove = list[i].Name == "root"
		}
		o.Users = usersOf(t, list...)
	})
	p := r.dial()
	for i, step := range []string{
		"AUTH default-secret -> OK", "HS.CLIENT NOMOVE ON -> OK", "HS.CLIENT nomove off -> OK\nHS.CLIENT NOMOVE 1 -> -ERR…",
		"AUTH root root-secret -> OK\nHS.CLIENT NOMOVE OFF -> -NOPERM…", "HS.CLIENT NOMOVE ON -> OK\nRESET -> RESET\nAUTH default-secret -> OK",
	} {
		if p.play(step + "\nSET k 1 -> OK"); r.backend.lastRequest().NoMove != (i%2 == 1) {
			t.Errorf("a write is marked wrongly after %q", step)
		}
	}
}

func TestAWaitForAFeedThatIsNotThereYetEndsInNil(t *testing.T) {
	t.Parallel()
	startRig(t, nil).dial().play("XREAD BLOCK 1 STREAMS feed:{f:0} $ -> nil")
}

func TestALimitedUserLearnsNothingOfOtherKeys(t *testing.T) {
	t.Parallel()
	startRig(t, func(o *Options, _ *limits) {
		list := testUserList(t)
		for i := range list {
			list[i].Keys = map[string][][]byte{"reader": {[]byte("cart:*")}, "default": {[]byte("*")}}[list[i].Name]
		}
		o.Users = usersOf(t, list...)
	}).dial().play(`
		AUTH root root-secret -> OK
		MSET homestead:send-errors:{ann} 1 cart:{ann} 1 -> OK
		AUTH default-secret -> OK
		SCAN 0 MATCH homestead:send-errors:{ann}* -> ["0" []]
		HS.SCAN {ann} 0 MATCH * -> ["0" ["cart:{ann}"]]
		HS.DO {ann} RUN 5 HS.SCAN {ann} 0 MATCH * -> ["…" [["0" ["cart:{ann}"]]]]
		AUTH reader reader-secret -> OK
		DBSIZE -> -NOPERM…
		INFO keyspace -> -NOPERM…
		INFO -> …keys=-1…`)
}

func TestAFailedCommandWithoutAKeyUndoesASend(t *testing.T) {
	t.Parallel()
	p := startRig(t, nil).dial()
	for _, failing := range []string{"SELECT 1", "PING a b"} {
		for _, send := range []string{"HS.SEND INCR b", "EVAL return(redis.call('hs.'..'send','incr','b')) 1 a"} {
			p.play("MULTI -> OK\nPING -> QUEUED\n" + failing + " -> QUEUED\nDECR a -> QUEUED\n" + send + " -> QUEUED\nEXEC -> -ERR…\nEXISTS a -> 0")
		}
	}
	p.play(`
		MULTI -> OK
		SELECT 1 -> QUEUED
		DECR a -> QUEUED
		PING a b -> QUEUED
		EVAL return(7) 1 a -> QUEUED
		EXEC -> [-ERR DB index… -1 -ERR wrong number… 7]
		MULTI -> OK
		SELECT 0 -> QUEUED
		DECR a -> QUEUED
		HS.SEND INCR b -> QUEUED
		EXEC -> [OK -2 OK]`)
}
