package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/node/status"
)

// backups is a node's state for those who read its replicas' streams.
type backups struct {
	agent   *backup.Agent // nil without [backup]
	tasks   *task.Runner  // nil in a gateway
	startAt time.Time

	// A node reads one chunk of a snapshot at a time. These belong to whoever has the turn.
	chunkTurn    chan struct{}
	chunkAt      time.Time
	restUntil    time.Time
	reactorSpent float64 // seconds, as of chunkAt
}

// startBackups returns what ends the scheduled ones, and all tasks.
func (n *node) startBackups(ctx context.Context) (stop func()) {
	n.backups.startAt, n.backups.chunkTurn = time.Now(), make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	n.backups.tasks = n.newTaskRunner(ctx)
	if s := n.config.Backup; s != nil {
		n.backups.agent = backup.NewAgent(*s, n.self, streams{n}, n.logger)
		running.Go(func() { n.backups.agent.Run(ctx) })
	}
	return func() {
		cancel()
		if running.Wait(); n.backups.tasks != nil {
			n.backups.tasks.Wait()
		}
	}
}

// streams presents a node to its agent, and to HS.ADMIN.
type streams struct{ *node }

func (s streams) Origin() archive.Origin {
	cluster := s.config.Cluster
	o := archive.Origin{Cluster: cluster.ID, Regions: cluster.Founded(), Added: cluster.Regions[len(cluster.Founded()):], Heirs: map[string]string{}, Shards: cluster.Shards, Format: s.host.Format()}
	if id := s.host.Founding().ID(); id != 0 {
		o.Founding = id.String()
	}
	members := s.host.Directory().Membership()
	for region := range topology.Region(len(cluster.Regions)) {
		if heir := members.HomeOf(region, cluster); heir != region && int(heir) < len(cluster.Regions) {
			o.Heirs[cluster.Regions[region]] = cluster.Regions[heir]
		}
	}
	return o
}

func (s streams) Shards() []topology.Shard { return s.host.Held() }

func (s streams) Holders(shard topology.Shard, region topology.Region) []topology.NodeID {
	return s.host.Holders(region, shard)
}

func (s streams) Ask(ctx context.Context, r *stream.Request) (*stream.Response, error) {
	if r.Op == stream.Chunk {
		end, err := s.takeChunkTurn(ctx)
		if err != nil {
			return nil, err
		}
		defer end()
	}
	answered := make(chan *stream.Response, 1)
	s.loop.deliver(s.host.Stream(r, func(response *stream.Response) { answered <- response }))
	select {
	case response := <-answered:
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeChunkTurn paces snapshots under the main job. After each chunk the node rests, for longer the busier
// its reactor has been: not at all while that has only beacons and chunks to carry, and three times what the chunk took at half its capacity.
func (s streams) takeChunkTurn(ctx context.Context) (end func(), _ error) {
	const restFactor, idleBusy, mostBusy, longestRest = 5, 0.2, 0.9, time.Second
	b := &s.backups
	select {
	case b.chunkTurn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	time.Sleep(time.Until(b.restUntil))
	began := time.Now()
	return func() {
		_, spent, _ := s.loop.passTimes.Read()
		now := time.Now()
		busy := min((spent-b.reactorSpent)/now.Sub(b.chunkAt).Seconds(), mostBusy)
		b.restUntil = now.Add(min(time.Duration(float64(now.Sub(began))*restFactor*max(busy-idleBusy, 0)/(1-busy)), longestRest))
		b.chunkAt, b.reactorSpent = now, spent
		<-b.chunkTurn
	}, nil
}

// serve carries out HS.ADMIN STREAM.
func (s streams) serve(ctx context.Context, founding, request []byte) ([]byte, error) {
	var r stream.Request
	if s.Origin().Founding != string(founding) {
		return nil, errors.New("this node is of another cluster, or of another founding")
	} else if err := wire.Decode(request, &r); err != nil {
		return nil, fmt.Errorf("HS.ADMIN STREAM is for Homestead's own tools: %w", err)
	}
	response, err := s.Ask(ctx, &r)
	if err != nil {
		return nil, err
	}
	if response.Splits > 0 { // which a tool of v0.8.0 then refuses, rather than miss half of the users
		return split.Since.Append(nil, response), nil
	}
	return stream.Since.Append(nil, response), nil
}

// layout carries out HS.ADMIN REPLICAS.
func (s streams) layout() ([]byte, error) {
	cluster := s.config.Cluster
	l := pull.Layout{Origin: s.Origin(), Splits: cluster.Splits(), Date: time.Now(), Undated: true}
	l.Replicas = make([][]int, cluster.Shards<<l.Splits)
	if date, known := s.host.Clock().Date(backend(s).Now()); known {
		l.Date, l.Undated = time.Unix(0, int64(date.Latest)), false
	}
	indexes := map[topology.NodeID]int{}
	for _, region := range cluster.ByDistance(s.self.Region) {
		if !s.host.Directory().Membership().Holders().Has(region) {
			continue
		}
		for shard := range l.Replicas {
			for _, id := range s.host.Holders(region, topology.Shard(shard)) {
				if _, listed := indexes[id]; !listed {
					node, _ := s.lookup(id)
					indexes[id], l.Nodes = len(l.Nodes), append(l.Nodes, pull.Node{Name: node.Name, Region: cluster.Regions[region], Addr: node.ClientAddr})
				}
				l.Replicas[shard] = append(l.Replicas[shard], indexes[id])
			}
		}
	}
	return json.Marshal(l)
}

// backupStatus is nil if the node knows of no backup that follows the cluster. It runs on the host's goroutine.
func (n *node) backupStatus() *status.Backup {
	b, known := &status.Backup{Complete: map[topology.Shard]time.Time{}}, n.backups.agent != nil
	if b.Scheduled = known; known {
		b.Trouble, b.LastFailure = n.backups.agent.LastingTrouble(), n.backups.agent.Trouble()
	}
	now := backend{n}.Time()
	for _, c := range n.host.Cells() {
		if date := backup.Complete(c.Stream().Holds(), b.Scheduled); date != 0 && !c.Group().Retired() {
			b.Complete[c.Shard()], b.AgeSeconds, known = date.Time(), max(b.AgeSeconds, now.Sub(date.Time()).Seconds()), true
		} else if !c.Group().Retired() {
			b.AgeSeconds = max(b.AgeSeconds, time.Since(n.backups.startAt).Seconds())
		}
	}
	if !known {
		return nil
	}
	b.Now = now
	return b
}
