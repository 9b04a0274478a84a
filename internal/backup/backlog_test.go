package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/core/stream"
)

func TestASlowRunGetsPastAnOldWriteWithoutADate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		behind := pull.Replica{Ask: func(context.Context, *stream.Request) (*stream.Response, error) {
			return &stream.Response{Entries: []stream.Entry{{Effects: []byte{0}}}, More: true}, nil
		}}
		f := &follower{passing: true, source: pull.NewShard(0, func(context.Context, bool) []pull.Replica { return []pull.Replica{behind} })}
		tail := newTail(new(archive.Generation))
		for began := time.Now(); time.Since(began) < patience; time.Sleep(time.Second) {
			if _, err := f.advance(t.Context(), tail, 0); err != nil {
				t.Fatal(err)
			}
		}
	})
}
