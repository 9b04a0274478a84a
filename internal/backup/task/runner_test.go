package task

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestATaskRunsInItsTurnAndOnlyWhileItIsPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url := buckettest.Folder(t)
		b, _ := bucket.Open(url)
		if _, err := archive.Create(t.Context(), b, nil, archive.Origin{Regions: []string{"r"}, Shards: 1, Format: Since}); err != nil {
			t.Fatal(err)
		}
		running := make(chan *Task, 2)
		r := NewRunner(t.Context(), map[string]Func{"wait": func(ctx context.Context, t *Task) error {
			running <- t
			<-ctx.Done()
			return context.Cause(ctx)
		}}, 1)
		start := func(url, founding string) (string, error) {
			text, _ := json.Marshal(order{Founding: founding, DeadlineMillis: 1})
			return r.Start("wait", url, text, "this", nil)
		}
		poll := func(id string) string {
			reply, err := r.Poll(id, "2")
			if err != nil {
				return err.Error()
			}
			return string(reply)
		}

		if _, err := start(url, "another"); err == nil {
			t.Error("it took a task for another cluster")
		}
		unshared, _ := start(buckettest.Folder(t), "this")
		if got := poll(unshared); !strings.Contains(got, "shared file system") {
			t.Errorf("a task in a folder without the backup: %s", got)
		}

		forgotten, _ := start(url, "this")
		first := <-running
		polled, _ := start(url, "this")
		for began := time.Now(); time.Since(began) < silenceTime-time.Second; poll(polled) {
			if len(running) > 0 {
				t.Fatal("two ran at once")
			}
		}
		for began := time.Now(); time.Since(began) < 2*silenceTime; {
			poll(polled)
		}
		second := <-running
		if got := poll(forgotten); first.failure == nil || !strings.Contains(got, "no such task") {
			t.Errorf("a task that was not polled ended with %v, and its poll gives %s", first.failure, got)
		}
		if a, b := first.DeadlineMillis.Load(), second.DeadlineMillis.Load(); a != 1 || b != 2 {
			t.Errorf("the deadlines are %d and %d, and only a poll should put one off", a, b)
		}
		if err := r.Stop(t.Context(), polled); err != nil || second.failure == nil {
			t.Errorf("Stop returned %v before the task's end", err)
		}
	})
}
