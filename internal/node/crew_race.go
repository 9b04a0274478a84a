//go:build race

package node

import "time"

// maxShift is nothing under the race detector, so that it sees every run beside the host.
const maxShift = time.Duration(0)
