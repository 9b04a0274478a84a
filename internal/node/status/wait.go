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
	"(after a restore, stop every node, empty the folders that were not restored, delete the file `directory` in the others, and start them)"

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
	var names []string
	for _, shard := range w.Shards[:min(len(w.Shards), namedShards)] {
		names = append(names, strconv.Itoa(int(shard)))
	}
	list := strings.Join(names, ", ")
	switch more := len(w.Shards) - len(names); {
	case len(names) == 0:
		return "waiting for " + w.For
	case len(names) == 1:
		return fmt.Sprintf("shard %s is waiting for %s", list, w.For)
	case more > 0:
		list += fmt.Sprintf(" and %d more", more)
	}
	return fmt.Sprintf("shards %s are waiting for %s", list, w.For)
}
