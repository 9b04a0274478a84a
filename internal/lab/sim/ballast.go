package sim

import (
	"crypto/sha256"
	"math/rand/v2"
)

// ballastOf returns a key's own noise, which fills links and logs even though entries are compressed.
func ballastOf(key string, size int) string {
	ballast := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(ballast) // never fails
	return string(ballast)
}
