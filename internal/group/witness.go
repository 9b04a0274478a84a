package group

import "github.com/homestead-db/homestead/internal/topology"

// witnesses makes the last voter of each group a witness. It is only fit for
// measuring: a change of members does not yet keep the role with its replica.
const witnesses = false

// Witness reports whether the replica logs and votes, but keeps no data. It may
// win an election, as it may have the only copy of a committed entry. It then
// never serves, but brings a full replica up to date and hands the lead to it.
func (g *Group) Witness() bool {
	voters := g.members.Voters
	return witnesses && len(voters) == topology.CellSize && voters[len(voters)-1] == g.self
}
