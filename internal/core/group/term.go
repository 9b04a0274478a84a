package group

import "github.com/homestead-db/homestead/internal/base/logpos"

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
)
