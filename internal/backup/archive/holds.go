package archive

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
)

// A hold keeps a moment from being pruned while it is read. Its name has that moment, and when the reading began.
const holdLayout = "hold-%016x-%016x"

// Hold makes one, and says so if it cannot, as a reader need not be allowed to write. One that is never released lapses.
func (m *Moment) Hold(ctx context.Context, log io.Writer) (release func()) {
	name := fmt.Sprintf(holdLayout, int64(m.Date), int64(stream.DateOf(time.Now())))
	if err := m.bucket.Put(ctx, name, nil); err != nil {
		_, _ = fmt.Fprintf(log, "Nothing keeps this moment from being pruned meanwhile: %v\n", err)
		return func() {}
	}
	return func() { _ = m.bucket.Delete(context.WithoutCancel(ctx), name) }
}

// Spare returns the cutoff to prune by, so that the moments that are held stay. It deletes the holds that have lapsed,
// unless dry is set. None lasts longer than an unfinished generation, which bounds how long erased data stays.
func (a *Archive) Spare(ctx context.Context, cutoff stream.Date, dry bool) (stream.Date, error) {
	names, err := a.names(ctx, "")
	spared, now := cutoff, stream.DateOf(time.Now())
	for i := 0; i < len(names) && err == nil; i++ {
		var moment, began stream.Date
		if _, other := fmt.Sscanf(names[i], holdLayout, &moment, &began); other != nil {
			continue
		} else if max(now-began, began-now) < abandonedAfter {
			spared = min(spared, moment)
		} else if !dry {
			err = a.bucket.Delete(ctx, names[i])
		}
	}
	return spared, err
}
