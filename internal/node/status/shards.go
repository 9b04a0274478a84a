package status

import "github.com/homestead-db/homestead/internal/core/directory"

// Shards is the reply to HS.ADMIN SHARDS.
type Shards struct {
	directory.ShardStatus
	// Obstacle says what at this node rules a split out for now, if anything.
	Obstacle string `json:"obstacle,omitempty"`
}
