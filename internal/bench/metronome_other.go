//go:build !linux

package bench

import "time"

type metronome struct{ ticker *time.Ticker }

func newMetronome(period time.Duration) (*metronome, error) {
	return &metronome{time.NewTicker(period)}, nil
}

func (m *metronome) await() { <-m.ticker.C }

func (m *metronome) stop() { m.ticker.Stop() }
