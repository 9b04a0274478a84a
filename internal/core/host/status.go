package host

import "github.com/homestead-db/homestead/internal/core/health"

// Fitness says how well the node would lead.
func (h *Host) Fitness() health.Fitness { return h.health.Fitness(h.env.Now()) }
