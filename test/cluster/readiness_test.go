package cluster

import "testing"

func TestARegionThatIsReadyAgainTakesMoves(t *testing.T) {
	w := start(t)
	w.fault("kill", euNorth)
	w.awaitHome(euWest, euNorth, false, newKeys(euNorth)...)
	w.fault("start", euNorth)
	w.awaitReady()
	w.must(w.pipeline(usWest, newKeys(usWest), func(key string) []any { return []any{"HS.MOVE", key, euNorth} }).err)
}
