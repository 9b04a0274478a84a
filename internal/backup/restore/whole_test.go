package restore

import (
	"errors"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

func TestARestoreOfEachShardsEndDoesNotResumeAcrossASplit(t *testing.T) {
	must := func(errs ...error) {
		if t.Helper(); errors.Join(errs...) != nil {
			t.Fatal(errs)
		}
	}
	a, err := archive.Create(t.Context(), bucket.Folder(t.TempDir()), nil, archive.Origin{Cluster: "test", Founding: "1", Regions: []string{"a"}, Shards: 1, Splits: 1})
	must(err)
	for _, shard := range a.AllShards() {
		g := a.NewGeneration(shard, 1e18, stream.Cursor{})
		g.End.Date = g.From
		bytes, err := g.NewCopyWriter(nil).Close(t.Context())
		must(err, g.Finish(t.Context(), bytes))
	}
	j := &job{Options: Options{At: archive.Ends}}
	p, err := j.agree(t.Context(), a, nil)
	note := map[string]string{planField: p.String()}
	_, unresumed := j.agree(t.Context(), a, note)
	must(err, unresumed, a.NoteMove(t.Context(), stream.Move{To: 1, Open: true, Date: 1e18}))
	if _, err := j.agree(t.Context(), a, note); err == nil || !strings.Contains(err.Error(), "have been split") {
		t.Errorf("resuming gives %v", err)
	}
}
