package remains

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestAPurgeNeedsNoRoomAndReachesUnreadableFolders(t *testing.T) {
	for name, roomBytes := range map[string]int64{"without room": 0, "in a folder that cannot be opened": math.MaxInt64} {
		t.Run(name, func(t *testing.T) {
			s := openShard(t, t.TempDir())
			mend := func() {}
			if s.fill(); roomBytes > 0 {
				aside, err := s.data.SetAside()
				s.must(err)
				manifests, _ := filepath.Glob(filepath.Join(aside, "MANIFEST-*"))
				s.must(os.Rename(manifests[0], manifests[0]+".away"))
				mend = func() { s.must(os.Rename(manifests[0]+".away", manifests[0])) } // so that it can be searched
			}
			s.do("ann", "", "HS.ERASE", "{ann}")
			s.save()
			s.now = s.now.Add(24 * time.Hour)
			s.reclaim(roomBytes)
			mend()
			kinds := s.kinds()
			knownbug.Expect(t, "what-an-erasure-misses", func(t testing.TB) {
				if len(kinds) > 0 {
					t.Errorf("after a day, the value is in %q", kinds)
				}
			})
		})
	}
}
