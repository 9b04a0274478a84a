package server

import "testing"

// All these keys are looked up before the first request runs. Each script is sent in one piece.
func TestAPlainReadFollowsAllThatCameBeforeItInItsBatch(t *testing.T) {
	for name, script := range map[string]string{
		"writes": `
			GET k -> "old"
			SET k new -> OK
			GET k -> "new"
			DEL other k -> 1
			EXISTS k -> 0`,
		"a transaction": `
			GET k -> "old"
			MULTI -> OK
			GET k -> QUEUED
			APPEND k er -> QUEUED
			EXEC -> ["old" 5]
			GET k -> "older"`,
		"sessions": `
			HS.DO k RUN 2 GET k -> ["…" ["old"]]
			HS.DO k RUN 2 HGETALL k -> -WRONGTYPE…
			HS.DO a RUN 2 GET b -> -CROSSSLOT…
			HS.DO c SESSION wrong RUN 2 GET c -> -BADTOKEN…
			HS.DO d RUN 1 GET d -> -ERR…
			HS.DO -> -ERR…
			HS.DO k RUN 2 GET k 3 SET k new -> ["…" ["old" OK]]
			HS.DO k RUN 2 GET k -> ["…" ["new"]]`,
		"a reset": `
			GET k -> "old"
			RESET -> RESET
			GET k -> -NOAUTH…
			AUTH reader wrong -> -WRONGPASS…
			GET k -> -NOAUTH…
			AUTH reader reader-secret -> OK
			SET k new -> -NOPERM…
			GET k -> "old"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, start := range []func(testing.TB, func(*Options, *limits)) *rig{startRig, startGatewayRig} {
				p := start(t, func(o *Options, _ *limits) { o.Users = testUsers(t) }).dial()
				p.play("AUTH root root-secret -> OK")
				p.play("SET k old -> OK")
				requests, replies := parseTranscript(script)
				p.send(requests...)
				p.expect(replies...)
			}
		})
	}
}

func TestASettingHoldsForTheReadsBehindIt(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("SET k v -> OK")
	p.send("HS.CLIENT NOMOVE ON", "GET k")
	if p.expect("OK", `"v"`); !r.backend.lastRequest().NoMove {
		t.Error("the read may move its home")
	}
}

func TestAReadThatIsNotAllowedIsNoVisit(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) })
	p := r.dial()
	p.play("AUTH root root-secret -> OK\nSET k v -> OK")
	p.send("RESET", "GET k")
	if p.expect("RESET", "-NOAUTH…"); !r.backend.lastRequest().Kind.Changes() {
		t.Error("the key was looked up")
	}
}
