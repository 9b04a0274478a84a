package sim

import "time"

// InTurn implements host.Env. Work takes no time here, so there is never a line.
func (l *life) InTurn(_ uint64, timeout time.Duration, work func()) bool {
	if timeout > 0 {
		work()
	}
	return timeout > 0
}
