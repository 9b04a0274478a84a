package closing

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/redis/library"
)

func TestStages(t *testing.T) {
	const second = time.Second
	shared, nameless := library.Greeting{Library: "ioredis"}.Traits(), library.OpensLikeIoredis
	for name, c := range map[string]struct {
		Situation
		want Stage
	}{
		"a reader":                     {Situation{}, Closing},
		"a reader amid its input":      {Situation{Running: true, LastedFor: second}, Withholding},
		"a writer, at first":           {Situation{Wrote: true, AtRest: true}, Serving},
		"a writer that may be halting": {Situation{Wrote: true, AtRest: true, LastedFor: 9 * second, SilentFor: HaltTime - 1}, Withholding},
		"a writer that waits":          {Situation{Wrote: true, AtRest: true, LastedFor: 2 * second, SilentFor: HaltTime}, Closing},
		"a writer that was long idle":  {Situation{Wrote: true, AtRest: true, SilentFor: time.Hour}, Closing},
		"a writer amid something":      {Situation{Wrote: true, LastedFor: 9 * second, SilentFor: 9 * second, StuckFor: 9 * second}, Withholding},
		"a writer that stays there":    {Situation{Wrote: true, LastedFor: StuckTime, SilentFor: StuckTime, StuckFor: StuckTime}, CutOff},
		"a writer that goes on":        {Situation{Wrote: true, LastedFor: ServingTime - 1}, Withholding},
		"a writer that never ends":     {Situation{Wrote: true, LastedFor: ServingTime}, Refusing},
		"ioredis":                      {Situation{Traits: shared, Wrote: true, Running: true}, Closing},
		"perhaps ioredis":              {Situation{Traits: nameless, Wrote: true, LastedFor: StuckTime - 1, UnbatchedFor: time.Hour}, Withholding},
		"perhaps ioredis, in the end":  {Situation{Traits: nameless, Wrote: true, LastedFor: StuckTime, UnbatchedFor: UnbatchedTime}, Closing},
	} {
		if got := c.Stage(); got != c.want {
			t.Errorf("%s: stage %d, want %d", name, got, c.want)
		}
	}
}
