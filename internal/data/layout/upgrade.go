package layout

import (
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Before format 3 every key was in store.Records, under a hash of the whole key. Where it
// belongs now follows from its last value alone. So replicas end up alike, whichever writes
// each finds in its store, and whichever in its log.

// UpgradeEffects converts the effects of a write that was logged before format 3.
func UpgradeEffects(effects []byte) []byte { return store.Relocate(effects, upgrade, true) }

// UpgradeChunk converts effects that put keys in a store that does not have them.
func UpgradeChunk(effects []byte) []byte { return store.Relocate(effects, upgrade, false) }

func upgrade(storeKey, stored []byte) (store.Space, []byte) {
	storeKey = AppendRecordKey(nil, storeKey[min(HashBytes, len(storeKey)):])
	if c := (Record{}); c.Parse(stored) && c.Historic() {
		return store.History, storeKey
	}
	return store.Records, storeKey
}
