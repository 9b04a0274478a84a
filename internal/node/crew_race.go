//go:build race

package node

// shareOfACore is next to nothing under the race detector, so that it sees shards run side
// by side at any load.
const shareOfACore = 1e-6
