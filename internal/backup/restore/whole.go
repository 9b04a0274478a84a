package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/restores"
)

// A whole restore notes its progress in the cluster that it fills, so any machine can go on
// with it, and several can share it. The note is a hash, which is deleted at the end.
const (
	// NoteKey is its key.
	NoteKey = event.RestoreKey
	// planField has the plan. Each shard has a field with the number of its partitions that are done, and its reading.
	planField = "plan"
	shardDone = "done"
	// runField begins the field of each run that may be writing.
	runField = "run "
)

// signOutTime is how long a run that has been interrupted tries to say that it has ended.
const signOutTime = 10 * time.Second

// noteInterval is the most work that a crash wastes.
const noteInterval = 15 * time.Second

// A plan is what all runs of one restore agree on.
type plan struct {
	cluster, founding string
	at                stream.Date
	nonce             uint64
	// token is a session's from before the first write. v0.7.0 noted none.
	token string
	// newShards of the backup have slots at the moment.
	newShards int
}

const planLayout = "%q %q %d %d %s %d"

func (p plan) String() string {
	text := fmt.Sprintf(planLayout, p.cluster, p.founding, int64(p.at), p.nonce, p.token, p.newShards)
	return strings.TrimSpace(strings.TrimSuffix(text, " 0")) // as earlier releases wrote it
}

func parsePlan(text string) (p plan, ok bool) {
	_, _ = fmt.Sscanf(text, planLayout, &p.cluster, &p.founding, &p.at, &p.nonce, &p.token, &p.newShards)
	return p, p.String() == text
}

var errGaveUp = errors.New("the cluster has given up data since this restore began, so it may lack users who count as restored; begin with a new cluster")

// requireWrites fails if any shard of the cluster refuses a plan's token.
func (j *job) requireWrites(ctx context.Context, p plan) error {
	if p.token == "" {
		return nil
	}
	var probes []load.Command
	for _, name := range load.KeysOfShards(NoteKey+":", len(j.cluster.AllShards())) {
		probes = append(probes, load.Atomically(name, []any{"SESSION", p.token}, idleStep(name, nil)))
	}
	err := j.near.RunAll(ctx, probes)
	if redis.HasErrorPrefix(err, "BADTOKEN") {
		return errGaveUp
	}
	return err
}

// notePlan leaves no note in a cluster whose restore has been given up.
func (j *job) notePlan(ctx context.Context, p plan) error {
	var endless *lease
	if j.raised {
		endless = newLease()
		endless.untilMillis.Store(math.MaxInt64)
	}
	key := []byte(NoteKey)
	err := do(ctx, j.near, load.Atomically(key, nil, idleStep(key, endless), load.Command{"HSETNX", key, planField, p.String()})...).Err()
	if redis.HasErrorPrefix(err, restores.LoadLiftedCode) {
		j.raised = false
		return errRevoked
	}
	return err
}

func (j *job) readNote(ctx context.Context) (map[string]string, error) {
	reply := do(ctx, j.near, load.Atomically([]byte(NoteKey), []any{"READ", "strong"}, load.Command{"HGETALL", NoteKey})...)
	if err := reply.Err(); redis.HasErrorPrefix(err, "WRONGTYPE") {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	note := map[string]string{}
	fields, _ := firstResult(reply, 1).([]any)
	for pair := range slices.Chunk(fields, 2) {
		note[fmt.Sprint(pair[0])] = fmt.Sprint(pair[1])
	}
	return note, nil
}

// begun reports whether some run has got past noting the plan. The plan alone proves nothing: a run that
// was paused after finding the cluster empty may note it when another has finished, and clients have come.
func begun(note map[string]string) bool { return note[planField] != "" && len(note) > 1 }

// written reports whether one has begun a shard, and so may have stored keys.
func written(note map[string]string) bool {
	for field := range note {
		if field != planField && !strings.HasPrefix(field, runField) {
			return begun(note)
		}
	}
	return false
}

var errNotEmpty = errors.New("a whole restore only fills an empty one; to restore chosen users, give --partition or --match")

// readNoteOrRefuse returns the note, of a cluster that is being filled or else has no other key.
func (j *job) readNoteOrRefuse(ctx context.Context) (map[string]string, error) {
	keys, err := j.near.Count(ctx) // first, as they may be those of another machine, which has just begun
	if err != nil {
		return nil, err
	}
	note, err := j.readNote(ctx)
	if note[planField] != "" {
		keys--
	}
	if err != nil || written(note) || keys <= 0 {
		return note, err
	}
	return nil, fmt.Errorf("the cluster has %d keys, and %w", keys, errNotEmpty)
}

var errUsed = errors.New("the cluster has been in use, and a whole restore only fills a new one, as what outlasts deleted keys would spoil it; " +
	"begin with a new cluster, or restore its users with --match '*'")

// refuseUsed comes before the fence is first raised, since a cluster takes only one whole restore. So does the refusal of a moment that the backup lacks.
func (j *job) refuseUsed(ctx context.Context, a *archive.Archive) error {
	f, err := j.readFence(ctx)
	if err != nil || f.is(event.Raised) {
		return err
	} else if note, err := j.readNoteOrRefuse(ctx); err != nil || written(note) {
		return err
	} else if !j.foreign || f.is(event.Lifted) {
		return errUsed
	} else if err := j.open(ctx, a); errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrBrokenSends) || errors.As(err, new(archive.Lack)) {
		return err // A bucket that fails is asked again behind the fence, which then stays for the next run.
	}
	shards, err := do(ctx, j.near, "HS.FENCE", "LEFTOVERS").Int()
	if err != nil {
		return fmt.Errorf("asking whether the cluster is new, which nodes and gateways of v0.8.0 cannot tell: %w", err)
	} else if now, err := j.readFence(ctx); err != nil || shards == 0 || now.is(event.Raised) { // by another machine, whose writes those may be
		return err
	}
	return errUsed
}

// agree returns the plan of the restore that is under way, if it is this one, or else makes one for an empty cluster.
func (j *job) agree(ctx context.Context, a *archive.Archive, note map[string]string) (p plan, _ error) {
	if note[planField] == "" {
		if err := j.open(ctx, a); err != nil {
			return p, err
		}
		read, err := do(ctx, j.near, load.Atomically([]byte(NoteKey), []any{"READ", "strong"}, load.Command{"EXISTS", NoteKey})...).Slice()
		if err != nil {
			return p, err
		}
		if p = (plan{a.Cluster, a.Founding, j.moment.Date, rand.Uint64(), fmt.Sprint(read[0]), j.moment.ShardCount() - a.Shards}); j.At == archive.Ends {
			p.at = j.At
		}
		return p, nil
	}
	p, ok := parsePlan(note[planField])
	if !ok || p.cluster != a.Cluster || p.founding != a.Founding || j.At != archive.Latest && j.At != p.at {
		return p, errors.New("the cluster is being filled from another backup or moment; finish that restore, or begin with a new cluster")
	} else if err := j.requireWrites(ctx, p); err != nil {
		return p, err
	}
	j.At = p.at
	err := j.open(ctx, a)
	if err == nil && j.moment.ShardCount() != a.Shards+p.newShards {
		err = errors.New("the backup's shards have been split since this restore began, so begin again with a new cluster")
	}
	return p, err
}

func (j *job) restoreWhole(ctx context.Context, a *archive.Archive) error {
	err := j.fillAll(ctx, a)
	if errors.Is(err, errNotEmpty) {
		return errors.Join(err, j.liftNeedlessFence(ctx))
	} else if err != nil && j.raised && !j.resumable {
		return fmt.Errorf("%w; the cluster refuses clients until a whole restore has finished, or HS.FENCE OFF gives that up", err)
	}
	return err
}

func (j *job) fillAll(ctx context.Context, a *archive.Archive) error {
	if err := j.refuseUsed(ctx, a); err != nil {
		return err
	}
	note, err := j.raiseFence(ctx, a.Shards)
	if err != nil {
		return err
	}
	p, err := j.agree(ctx, a, note)
	if err != nil {
		return err
	}
	if shards := undone(j.share(), note); !j.SkipVerify {
		if err := j.verify(ctx, shards, func(*archive.Partition) {}); err != nil {
			return err
		}
	}
	if _, err := j.readNoteOrRefuse(ctx); err != nil { // verifying may have taken hours
		return err
	} else if err := j.notePlan(ctx, p); err != nil {
		return err
	} else if note, err = j.readNoteOrRefuse(ctx); err != nil {
		return err
	} else if p, err = j.agree(ctx, a, note); err != nil { // another machine may have been first
		return err
	}
	var left int
	j.resumable = true
	err = j.signedIn(ctx, p, func(ctx context.Context) error {
		if _, err := j.raiseFence(ctx, a.Shards); err != nil { // which no run that fails will lift from here on
			return err
		}
		err := j.pass(ctx, "restoring", undone(j.share(), note), func(ctx context.Context, shard topology.Shard) error {
			return j.fill(ctx, shard, p.nonce)
		})
		if err == nil {
			note, err = j.readNote(ctx)
		}
		if left = len(undone(j.moment.ShardsRead(), note)); err == nil && note[planField] == "" {
			return errRevoked
		} else if err != nil || left > 0 {
			return err
		}
		return j.inParallel(ctx, j.moment.ShardsRead(), j.repeatErasures)
	})
	if err == nil {
		note, err = j.readNote(ctx)
	}
	if errors.Is(err, errRevoked) {
		return err
	} else if redis.HasErrorPrefix(err, restores.LoadLiftedCode) {
		return errUnfenced
	} else if err != nil {
		return fmt.Errorf("%w; the same command goes on from here", err)
	} else if left > 0 && note[planField] != "" { // or else another machine has found it finished
		j.result.Unfinished = left
		return nil
	}
	if err := j.endOthers(ctx, note); err != nil {
		return err
	} else if err := j.requireWrites(ctx, p); err != nil {
		return err
	} else if err := j.liftFence(ctx, p); err != nil {
		return fmt.Errorf("%w; the same command goes on from here", err)
	}
	return do(ctx, j.near, "DEL", NoteKey).Err()
}

// signedIn has the note name this run while it writes. One that is silent may only be paused, so no other finishes meanwhile.
func (j *job) signedIn(ctx context.Context, p plan, write func(context.Context) error) error {
	host, _ := os.Hostname()
	field, entry := fmt.Sprint(runField, rand.Uint64()), fmt.Sprintf("process %d on %s", os.Getpid(), host)
	err := do(ctx, j.near, load.Atomically([]byte(NoteKey), nil, load.Command{"HS.REQUIRE", NoteKey, "FIELD", planField, "IS", p.String()},
		load.Command{"HSETNX", NoteKey, field, entry})...).Err()
	if redis.HasErrorPrefix(err, "ABORTED") {
		return errRevoked
	} else if err == nil {
		err = j.leased(ctx, field, entry, write)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signOutTime)
	defer cancel()
	return cmp.Or(err, j.signOut(ctx, field, entry))
}

// share returns the shards that this run is to do. Those that a later split made have nothing.
func (j *job) share() []topology.Shard {
	return slices.DeleteFunc(j.moment.ShardsRead(), func(s topology.Shard) bool { return len(j.Shards) > 0 && !slices.Contains(j.Shards, s) })
}

// allDone reports whether a note has every shard of its plan as done.
func allDone(note map[string]string, founding int) bool {
	p, _ := parsePlan(note[planField])
	left := founding + p.newShards
	for _, state := range note {
		if state == shardDone {
			left--
		}
	}
	return left <= 0
}

func fieldOf(shard topology.Shard) string { return strconv.Itoa(int(shard)) }

func undone(shards []topology.Shard, note map[string]string) []topology.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(s topology.Shard) bool { return note[fieldOf(s)] == shardDone })
}

// begin returns the reading of a shard that the first run has noted, or none if the shard is done, and how many of its
// partitions are. Every run must read the very same: else the count would skip others, and a user be a mix of two states.
func (j *job) begin(ctx context.Context, shard topology.Shard) (reading string, done int, resumes bool, err error) {
	field, reading := fieldOf(shard), j.moment.Reading(shard)
	results, err := load.Results(do(ctx, j.near, load.Atomically([]byte(NoteKey), nil,
		load.Command{"HSETNX", NoteKey, field, "0 " + reading}, load.Command{"HGET", NoteKey, field}, load.Command{"HS.REQUIRE", NoteKey, "FIELD", planField, "EXISTS"})...), 3)
	if redis.HasErrorPrefix(err, "ABORTED") {
		return "", 0, false, errRevoked
	} else if err != nil || results[1] == shardDone {
		return "", 0, false, err
	}
	count, reading, _ := strings.Cut(fmt.Sprint(results[1]), " ")
	done, err = strconv.Atoi(count)
	return reading, done, results[0] == int64(0), err
}

// leavesOutNote reports whether a partition of the backup is that of NoteKey, and tells the result.
func (j *job) leavesOutNote(p *archive.Partition) bool {
	if string(p.Name) != NoteKey {
		return false
	}
	j.count(func(r *Result) { r.HadNote = restores.Loadable(p.Effects, nil, j.nowMillis).Keys > 0 })
	return true
}

// A filling says how a shard is to be written.
type filling struct {
	Nonce uint64
	// So many of its partitions are Done. Resumes says that the others may have been begun.
	Done    int
	Resumes bool
}

// fill restores one of the backup's shards, from where a note says that an earlier run got to.
func (j *job) fill(ctx context.Context, shard topology.Shard, nonce uint64) error {
	reading, done, resumes, err := j.begin(ctx, shard)
	if err != nil || reading == "" {
		return err
	}
	f, reached := filling{nonce, done, resumes}, func(done int) error { return j.note(ctx, fieldOf(shard), fmt.Sprint(done, " ", reading)) }
	if err := j.onNodesOr(ctx, shard, reading, &f, reached, func() error {
		moment, err := j.moment.Fixed(ctx, shard, reading)
		if err == nil {
			_, err = j.writeShard(ctx, moment, shard, f, reached)
		}
		return err
	}); err != nil {
		return err
	}
	return j.note(ctx, fieldOf(shard), shardDone)
}

// writeShard returns the number of a shard's partitions. Now and then it tells how many of them are done, with no write under way.
func (j *job) writeShard(ctx context.Context, moment *archive.Moment, shard topology.Shard, f filling, reached func(done int) error) (visited int, _ error) {
	s, notedAt := j.newSender(ctx), time.Now()
	err := moment.Each(ctx, shard, func(p *archive.Partition) error {
		if visited++; j.leavesOutNote(p) || visited <= f.Done {
			return nil
		}
		if err := s.put(p, f.Nonce, f.Resumes); err != nil || time.Since(notedAt) < noteInterval {
			return err
		} else if err := s.flush(); err != nil {
			return err
		}
		notedAt = time.Now()
		return reached(visited)
	})
	return visited, cmp.Or(err, s.flush())
}
