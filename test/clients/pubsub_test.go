package clients

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hibiken/asynq"
)

// pin gives further partitions the home that is about to die.
func (l *regionalLoad) pin(keys ...string) {
	client := connectGoRedis(l.T, l.addrs[0], false)
	for _, key := range keys {
		l.await("the partition has moved", func() bool {
			return client.Do(l.Context(), "hs.move", key, l.cluster.Manifest().Regions[0], "pin").Err() == nil
		})
	}
}

func TestSocketIOBroadcastsAcrossRegionsWhileItsHomeDies(t *testing.T) {
	needLibraries(t)
	t.Setenv("NODE_PATH", filepath.Join(withLibraries, "node_modules"))
	l := startRegionalLoad(t, "socket.io#/#")
	l.pin("socket.io")
	type pair struct {
		sender, receiver func(context.Context, string) (string, error)
	}
	pairs := map[string]pair{}
	for _, adapter := range []string{"classic", "sharded", "streams"} {
		words := []string{"node", "testdata/sockets.js", adapter}
		for _, cluster := range []bool{false, true} {
			pairs[adapter+"-"+modeName(cluster)] = pair{startScript(t, words, l.addrs[1], cluster), startScript(t, words, l.addrs[3], cluster)}
		}
	}
	sent := 0
	l.run(20, func(_ context.Context, region int) {
		if region != 1 {
			return
		}
		sent++
		for adapter, p := range pairs {
			text := fmt.Sprintf("%s-%06d", adapter, sent)
			_, err := p.sender(t.Context(), "emit "+text)
			heard, failure := p.receiver(t.Context(), "heard")
			own := slices.DeleteFunc(strings.Fields(heard), func(text string) bool { return !strings.HasPrefix(text, adapter) })
			if strings.HasSuffix(adapter, modeName(true)) { // whose client sends each PUBLISH to any node
				slices.Sort(own)
			}
			if err != nil || failure != nil || !slices.IsSorted(own) {
				t.Errorf("%s has ended with %v and %v, or heard %v", adapter, err, failure, own)
				delete(pairs, adapter)
			} else if len(own) == 0 || own[len(own)-1] < fmt.Sprintf("%s-%06d", adapter, sent-10) {
				return
			}
		}
		l.succeed(func() {})
	})
}

func TestCeleryRunsTasksWhileItsHomeDies(t *testing.T) {
	needLibraries(t)
	l := startRegionalLoad(t, "{celery}")
	ask, n := startScript(t, []string{filepath.Join(withLibraries, "bin", "python"), "testdata/tasks.py"}, l.addrs[1], false), 0
	l.run(5, func(_ context.Context, region int) {
		if region == 1 {
			n++
			if answer, _ := ask(t.Context(), fmt.Sprint(n)); answer == fmt.Sprint(2*n) {
				l.succeed(func() {})
			} else {
				t.Log(answer)
			}
		}
	})
}

func TestAsynqCancelsJobsWhileItsHomeDies(t *testing.T) {
	l := startRegionalLoad(t, "asynq:cancel")
	l.pin("{default}")
	near, far := asynq.RedisClientOpt{Addr: l.addrs[1]}, asynq.RedisClientOpt{Addr: l.addrs[3]}
	worker, client, inspector := asynq.NewServer(far, asynq.Config{Concurrency: 1, LogLevel: asynq.FatalLevel}), asynq.NewClient(near), asynq.NewInspector(near)
	var running atomic.Pointer[string]
	must(t, worker.Start(asynq.HandlerFunc(func(ctx context.Context, _ *asynq.Task) error {
		id, _ := asynq.GetTaskID(ctx)
		running.Store(&id)
		<-ctx.Done()
		running.Store(nil)
		l.succeed(func() {})
		return nil
	})))
	defer func() {
		worker.Shutdown()
		_, _ = client.Close(), inspector.Close()
	}()
	l.run(3, func(_ context.Context, region int) {
		if id := running.Load(); region == 1 && id != nil {
			_ = inspector.CancelProcessing(*id) // or else again
		} else if queue, err := inspector.GetQueueInfo("default"); region == 1 && (err != nil || queue.Pending == 0) {
			// A job may count as active for two minutes more, if the home died while asynq was archiving it.
			_, _ = client.Enqueue(asynq.NewTask("wait", nil), asynq.MaxRetry(0))
		}
	})
	l.await("a job has been archived without the region", func() bool {
		queue, err := inspector.GetQueueInfo("default")
		return err == nil && queue.Archived > 3
	})
}
