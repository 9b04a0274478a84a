package stream

import (
	"fmt"
	"testing"
	"time"
)

type clockEnv struct {
	Env
	now time.Duration
}

func (e *clockEnv) Now() time.Duration { return e.now }

func TestASilentReaderGivesWayButNotTheBackupThatIsPresumed(t *testing.T) {
	env := new(clockEnv)
	s := NewServer(nil, 1, env, nil)
	s.PresumeBackup()
	for i := range 2 * maxHolds {
		if s.note(2, &Hold{Reader: fmt.Sprint(i), For: time.Hour}) != (i < maxHolds-1) {
			t.Fatalf("reader %d is refused, or has the place of one that is not silent", i)
		}
	}
	if env.now += silentTime; !s.note(2, &Hold{Reader: "new", For: time.Hour}) {
		t.Error("silent readers keep a new one out")
	}
	if first := s.Holds()[0]; first.Hold != (Hold{Reader: ScheduledReader, For: MaxHoldTime}) {
		t.Errorf("the oldest hold is %+v", first)
	}
}
