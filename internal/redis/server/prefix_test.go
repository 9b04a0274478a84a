package server

import "testing"

func TestAGuardThatIoredisLeftWithoutItsPrefixIsRefused(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME ioredis -> OK")
	bare := multi("HS.REQUIRE order:{u} MISSING", "SET app:order:{u} 1", "INCR app:count:{u}")
	p.play(bare + " -> -ERR HS.REQUIRE names a key without the prefix…\nGET app:order:{u} -> nil")
	for _, meant := range [][]string{
		{"HS.REQUIRE app:order:{u} MISSING", "SET app:order:{u} 1"},
		{"HS.REQUIRE order:{u} MISSING", "SET last-order:{u} 1", "INCR count:{u}"},
		{"HS.REQUIRE order:{u} MISSING", "INCR count:{u}"},
		{"HS.REQUIRE order:{u} MISSING"},
	} {
		p.play(multi(meant...) + " -> [OK…")
	}
	r.dial().play(bare + " -> [OK OK 1]")
}

func TestKeysAfterRunThatIoredisLeftWithoutTheirPrefixAreRefused(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME ioredis -> OK")
	const bare = "FCALL hs.do 1 app:balance:{u} RUN 3 INCRBY balance:{u} 5"
	p.play(bare + " -> -ERR the keys after RUN lack the prefix…\nGET balance:{u} -> nil")
	for _, meant := range []string{"app:balance:{u} RUN 2 INCR app:balance:{u}", "app:{u} RUN 2 INCR app:balance:{u}", "cart:{u} RUN 2 INCR balance:{u}", "last:n:{u} RUN 2 INCR n:{u} 2 INCR last:n:{u}"} {
		p.play("FCALL hs.do 1 " + meant + " -> […")
	}
	p.play("HS.DO user:{u} RUN 2 INCR {u} -> […\nFCALL hs.do 1 user:{u} RUN 3 HS.SCAN {u} 0 -> […\nFCALL hs.do 1 user:{u} RUN 2 HS.ERASE {u} -> […")
	r.dial().play(bare + " -> […")
}
