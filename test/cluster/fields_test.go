package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestFieldsKeepTheirDeadlinesWhereverTheirHashGoes(t *testing.T) {
	const far, cart, stock = 4_000_000_000_000, "cart:{us-west/ann}", "stock:{us-west/shop}"
	w := start(t)
	w.surely(usWest, "HS.FEED", "CREATE", "carts", "MATCH", "cart:*", "STREAMS", 1)
	fill := []any{"HSET", stock}
	for i := range 300 {
		fill = append(fill, i, strings.Repeat("x", 1000))
	}
	w.surely(usWest, fill...)
	w.surely(usWest, "HSET", cart, "tulips", 2, "kettle", 1, "mug", 1)
	w.surely(usWest, "HPEXPIREAT", cart, far, "FIELDS", 1, "kettle")
	w.surely(usWest, "HPEXPIREAT", stock, far, "FIELDS", 1, 7)
	w.surely(usWest, "HPEXPIRE", cart, 1500, "FIELDS", 1, "mug")
	expect := func(w world, at string) {
		w.Helper()
		got := w.strongly(at, cart, []any{"HPEXPIRETIME", cart, "FIELDS", 3, "tulips", "kettle", "mug"}) + w.strongly(at, stock, []any{"HPEXPIRETIME", stock, "FIELDS", 2, 7, 8})
		if want := fmt.Sprintf("[[-1 %d -2]][[%[1]d -1]]", far); got != want {
			w.Fatalf("%s has the deadlines %s, want %s", at, got, want)
		}
	}

	// Nobody reads the cart, so it is the new home's sweep that tells the feed.
	w.fault("kill", usWest)
	w.awaitText("+tulips 2 +kettle 1 @kettle 4000000000000 version 4", func() string { return fmt.Sprint(w.do(usEast, "XRANGE", "feed:{carts:0}", "-", "+").Val()) })
	expect(w, euWest)
	w.fault("start", usWest)
	w.awaitReady()
	expect(w, usWest)

	w.expectTool(true, `"fields_expire_at":{"kettle":"2096-10-02T07:06:40.000Z"}`, "export", "--addr", w.addr(usEast))
	url := buckettest.Folder(t)
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", w.addr(usEast))
	w.surely(usEast, "DEL", cart, stock)
	for _, user := range []string{"us-west/ann", "us-west/shop"} {
		w.expectTool(true, "Restored 1 key", "restore", "--from", url, "--addr", w.addr(usEast), "--partition", user)
	}
	expect(w, euNorth)

	imported := open(t, devtest.Start(t, twoRegions()).ManifestPath())
	imported.startTool(t.TempDir(), "import", "--from", "redis://"+w.addr(usEast), "--addr", imported.addr(usWest)).expect(true, equals)
	expect(imported, usEast)
}
