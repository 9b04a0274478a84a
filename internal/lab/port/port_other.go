//go:build !linux

package port

import "io"

// CanShare says that a server can listen on a port that is reserved.
const CanShare = false

func claimPort(uint16) (io.Closer, error) { return io.NopCloser(nil), nil }
