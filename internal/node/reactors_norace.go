//go:build !race

package node

const shuffled = false
