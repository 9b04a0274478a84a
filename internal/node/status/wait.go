package status

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// namedShards is how many shards a line of text names.
const namedShards = 8

// Successors is what a replica waits for that has left its cell, and still has its data.
const Successors = "the members that replaced this node to serve, and it keeps its data until then " +
	"(if a backup is being restored, some node was not stopped and emptied: begin again at step 1, with new copies of the backup)"

// A Wait is one thing that keeps a process from being ready.
type Wait struct {
	For    string           `json:"for"`
	Shards []topology.Shard `json:"shards,omitempty"` // none if it holds up the whole process
}

// Await notes that a shard is waiting for something.
func (n *Node) Await(shard topology.Shard, what string) {
	i := slices.IndexFunc(n.Waiting, func(w Wait) bool { return w.For == what })
	if i < 0 {
		i, n.Waiting = len(n.Waiting), append(n.Waiting, Wait{For: what})
	}
	n.Waiting[i].Shards = append(n.Waiting[i].Shards, shard)
}

func (w Wait) String() string {
	switch len(w.Shards) {
	case 0:
		return "waiting for " + w.For
	case 1:
		return nameShards(w.Shards) + " is waiting for " + w.For
	}
	return nameShards(w.Shards) + " are waiting for " + w.For
}

func nameShards(shards []topology.Shard) string {
	var names []string
	for _, shard := range shards[:min(len(shards), namedShards)] {
		names = append(names, strconv.Itoa(int(shard)))
	}
	list := strings.Join(names, ", ")
	if more := len(shards) - len(names); more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	} else if len(shards) == 1 {
		return "shard " + list
	}
	return "shards " + list
}
