package server

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/budget"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestATransactionDoesNotOutliveAMistakeInIt(t *testing.T) {
	startRig(t, nil).dial().play(`
		MULTI -> OK
		WATCH k -> -ERR Command 'watch' not allowed inside a transaction
		INCR k -> QUEUED
		EXEC -> -EXECABORT…
		WATCH -> -ERR wrong number of arguments…
		MULTI -> OK
		INCR k -> QUEUED
		EXEC -> -ERR wrong number of arguments for 'watch' command
		MULTI -> OK
		INCR k -> QUEUED
		EXEC x -> -EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command
		INCR k -> 1
		EXEC -> -ERR EXEC without MULTI`)
}

func TestTrimmingNothingLeavesAWatchAlone(t *testing.T) {
	startRig(t, nil).dial().play(`
		RPUSH l a b -> 2
		WATCH l -> OK
		LTRIM l 0 -1 -> OK
		MULTI -> OK
		LPOP l -> QUEUED
		EXEC -> ["a"]`)
}

func TestAPartitionIsNotNamedByAnOversizedKey(t *testing.T) {
	key := strings.Repeat("k", engine.MaxKeyBytes+1)
	startRig(t, nil).dial().play(`
		HS.MOVE ` + key + ` east PIN -> -ERR key…
		HS.DO ` + key + ` ONCE id RUN 2 DEL ` + key + ` -> -ERR key…`)
}

func TestARefusalIsNoMistakeInATransaction(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Budget = budget.New(0) })
	r.dial().play(multi("SET k v", "SET k "+strings.Repeat("v", budget.AllowanceBytes)) + " -> -TRYAGAIN: …")
}
