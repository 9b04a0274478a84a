package group

import "github.com/homestead-db/homestead/internal/base/topology"

func (idleMachine) SetAside()                    {}
func (idleMachine) Cramped(topology.NodeID) bool { return false }
