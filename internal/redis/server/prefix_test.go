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

func TestAKeyThatExistsOnlyUnderTheConnectionsPrefixIsRefused(t *testing.T) {
	const refused = " -> -ERR the key '…' lacks the prefix 'app:'…\n"
	for _, bare := range []string{
		multi("INCR app:n:{u}", "HS.SEND INCR n:{v}"),
		multi("HS.REQUIRE order:{u} MISSING", "INCR app:n:{u}"),
		"DELIFEQ order:{u} 1",
		"FCALL hs.do 1 app:n:{u} RUN 2 INCR app:n:{u} 3 HS.SEND INCR n:{v}",
	} {
		r := startRig(t, nil)
		r.dial().play("SET app:n:{v} 1 -> OK\nSET app:order:{u} 1 -> OK")
		p := r.dialNamed("ioredis")
		p.play("GET app:n:{u} -> nil\n" + bare + refused + "GET app:n:{u} -> nil\nDELIFEQ any 1" + refused + "DELIFEQ app:any 1 -> 0")
		p.play("EXISTS any -> 0\nDELIFEQ order:{u} 1 -> 0") // which shows that it has no prefix
	}
}

func TestAKeyThatExistsAsItIsNeedsNoPrefix(t *testing.T) {
	r := startRig(t, nil)
	r.dial().play("SET last:order 1 -> OK\nSET order 1 -> OK")
	r.dialNamed("ioredis").play("SET last:order 2 -> OK\nDELIFEQ other 1 -> 0\nDELIFEQ order 1 -> 1\nDELIFEQ order 1 -> 0")
}
