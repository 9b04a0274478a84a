package partition

import "bytes"

// Has reports whether all of some keys are in a partition.
func Has(name []byte, keys [][]byte) bool {
	for _, key := range keys {
		if !bytes.Equal(Of(key), name) {
			return false
		}
	}
	return true
}
