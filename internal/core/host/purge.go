package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/cell"
)

const (
	// purgeInterval is the least time between two purges of the log. Each costs every replica a checkpoint, and the log its spare files.
	purgeInterval = time.Minute
	// purgePatience is how long entries from before an erasure are kept for those that lag, who then have to load a copy.
	purgePatience = 6 * time.Hour
)

// A logPurge rids the log of erased data, by letting go of all that it had when the purge began.
type logPurge struct {
	from     uint32 // the first segment since then; zero unless one is under way
	erasures uint64
	began    time.Duration
	nextAt   time.Duration
}

// noteCarry keeps the debt from being paid, as entries from before the purge are about to be logged again after it.
func (p *logPurge) noteCarry() { p.erasures = 0 }

// purge starts or ends one, and returns the horizon that it calls for.
func (l *sharedLog) purge(h cell.Horizon, cells int, now time.Duration) cell.Horizon {
	p, debt := &l.purging, l.cfg.Store.LogDebt()
	if p.from != 0 && l.disk.Purged() {
		if p.from = 0; p.erasures != 0 {
			l.cfg.Logger.Info("erased data has left the log", "took", (now - p.began).Round(time.Second).String())
			debt.Pay(p.erasures)
		}
	}
	if erasures, due := debt.Due(); due && p.from == 0 && now >= p.nextAt {
		*p = logPurge{l.disk.Purge(), erasures, now, now + purgeInterval}
		l.segment = p.from
		l.grown.Store(true) // so that each cell notes its log's end there
		if cells == 0 {     // a segment is on disk only once it has a record
			l.shards[0].log.NoteVacant()
		}
	}
	if h.Hurry, h.Recent = max(h.Hurry, p.from), max(h.Recent, p.from); now-p.began > purgePatience {
		h.Purge = p.from
	}
	return h
}
