package group

import (
	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/core/roster"
)

type (
	// Index counts the entries of the log.
	Index = logpos.Index
	// Term is a Raft term.
	Term = logpos.Term
	// Generation numbers the terms that began with one Bootstrap.
	Generation = logpos.Generation
	// Point identifies an entry.
	Point = logpos.Point
	// LogRank ranks logs by their history.
	LogRank = logpos.LogRank
	// Members lists a group's replicas.
	Members = roster.Members
	// Rank orders those lists.
	Rank = roster.Rank
	// Plan says where a group is, and where it should be.
	Plan = roster.Plan
)
