//go:build race

package node

// aloneCores is nothing under the race detector, so that it sees shards run side
// by side at any load.
const aloneCores = 0
