package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// That format would drop the mark from the user's calls.
func TestAUserWhoMayMoveNoHomeIsRefusedInFormat5(t *testing.T) {
	t.Parallel()
	p := startRig(t, func(o *Options, _ *limits) {
		list := testUserList(t)
		for i := range list {
			list[i].NoMove = list[i].Name == "root"
		}
		o.Users, o.Format = usersOf(t, list...), func() wire.Version { return 5 }
	}).dial()
	p.play("AUTH default-secret -> OK\nSET k 1 -> OK\nAUTH root root-secret -> OK\nPING -> PONG")
	for _, request := range []string{"SET k 2", "GET k", "MGET k l", "HS.DO k RUN 2 INCR k"} {
		p.play(request + " -> -ERR `moves = false` is off until the cluster's upgrade is finished…")
	}
}
