package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/headroom"
)

func TestASplitNeedsSpaceForHalfOfTheDataBeyondTheReserve(t *testing.T) {
	for _, c := range []struct{ stored, inBucket, spare int64 }{{0, 0, 0}, {10 << 30, 0, 5 << 30}, {10 << 30, 30 << 30, 20 << 30}} {
		u := headroom.Usage{StoredBytes: c.stored, ShardBytes: c.stored / 4}
		u.FreeBytes = u.ReserveBytes() + c.spare
		if lack := lackOfSpace(u, c.inBucket); lack != "" {
			t.Errorf("%+v: with just enough, it %s", c, lack)
		}
		want := fmt.Sprintf("needs %d MiB free", u.FreeBytes>>20)
		if u.FreeBytes--; !strings.Contains(lackOfSpace(u, c.inBucket), want) {
			t.Errorf("%+v: with a byte less, it says %q and not %q", c, lackOfSpace(u, c.inBucket), want)
		}
	}
}
