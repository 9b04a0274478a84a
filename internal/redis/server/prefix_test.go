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
