// Package noise makes values that fill links, logs and disks, where repeated text would be compressed.
package noise

import (
	"crypto/sha256"
	"math/rand/v2"
)

// Of returns a key's own.
func Of(key string, bytes int) string {
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(value) // never fails
	return string(value)
}
