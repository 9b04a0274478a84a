package cluster

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestARemovedRegionsUsersAreRestoredToItsHeir(t *testing.T) {
	url := buckettest.Folder(t)
	old := startWith(t, dev.Options{Shards: 1})
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest)}
	old.surely(usWest, "SET", "{ann}", 1)
	old.surely(usWest, "HS.MOVE", "{ann}", euNorth, "PIN")
	old.expectTool(true, "has every write", create...)
	old.expectTool(true, "", "regions", "remove", euNorth, "--addr", old.addrIn(usWest))
	old.expectTool(true, "has every write", create...)
	old.expectTool(true, `"home":"eu-west"`, "export", "--from", url)

	shape := twoNearRegions()
	shape.Regions[1] = euWest
	w := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: shape}).ManifestPath())
	w.expectTool(true, "Restored 1 key", "restore", "--from", url, "--addr", w.addrIn(usWest))
	w.awaitText(euWest+" 1", func() string { return w.placeOf(usWest, "{ann}") })
}
