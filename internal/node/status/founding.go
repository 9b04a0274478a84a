package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Unfounded is what a node waits for while it knows of no node that has data.
const Unfounded = "the cluster's data, which no running node has: if the cluster is new, found it with `homestead found`; " +
	"if not, its folders are missing, so stop every node, mount their volumes or mend their `dir`, and start them"

// Unreached is what a gateway waits for instead, as it cannot tell empty nodes from those that it does not reach.
const Unreached = "a node that has the cluster's data: check that this gateway can look up and reach the nodes, and ask one of those for its status"

// Unrecorded is what a node waits for instead, if its own folder has data.
const Unrecorded = "its file `founding`, as its folder has data and no record of which founding that is of: " +
	"start any node that has the file, or stop this one and copy the file in from another node or a backup"

// Misplaced begins what a node waits for instead, if its machine knows where its data is.
const Misplaced = "a restart on its own folder, "

// foundings lists the nodes by the founding that their data is of, if there are several.
func foundings(answers []Answer) map[string][]string {
	nodes := map[string][]string{}
	for _, a := range answers {
		if s := a.Status; s.Founding != "" {
			nodes[s.Founding] = append(nodes[s.Founding], s.Node)
		}
	}
	if len(nodes) < 2 {
		return nil
	}
	return nodes
}

func describeFoundings(foundings map[string][]string) string {
	var parts []string
	for _, id := range slices.Sorted(maps.Keys(foundings)) {
		nodes := foundings[id]
		part := fmt.Sprintf("%s on %s", id, strings.Join(nodes[:min(len(nodes), namedShards)], ", "))
		if more := len(nodes) - namedShards; more > 0 {
			part += fmt.Sprintf(" and %d more", more)
		}
		parts = append(parts, part)
	}
	return "Nodes have the data of different foundings, and ignore each other: " + strings.Join(parts, "; ") +
		". Give them all the folders of one."
}
