//go:build race

package node

// shuffled is set under the race detector, so that it sees shards and clients side by side, and moving, at any load.
const shuffled = true
