//go:build !linux

package bench

// keepApart does nothing where a process cannot be bound to cores.
func (r *run) keepApart() (release func()) { return func() {} }
