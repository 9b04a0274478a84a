package cluster

import (
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

var subscribersFlag = flag.Int("subscribers", 100_000, "connections in BenchmarkPubSub, which share a channel for each of 100,000 users")

func publishDate(user string, _ int) []any {
	return []any{"PUBLISH", user, fmt.Sprintf("%0*d", *valueFlag, time.Now().UnixNano())}
}

// BenchmarkPubSub prints what messages cost and how long they take. Run it with -benchtime 1x.
func BenchmarkPubSub(b *testing.B) {
	w := start(b)
	set := func(user string, _ int) []any { return []any{"SET", user, publishDate(user, 0)[2]} }
	addr := func(node int) string { return w.cluster.Nodes[node].Addr }
	w.flood("warming up", *rateFlag, set)
	w.flood("plain writes", *rateFlag, set)
	w.flood("messages for nobody", *rateFlag, publishDate)
	for _, count := range []int{*subscribersFlag / 100, *subscribersFlag} {
		const series = "homestead_pubsub_received_messages_total"
		audience, before := w.gather(count, addr), w.metric(series)
		w.flood(fmt.Sprintf("messages for %d subscribers", count), *rateFlag, publishDate)
		audience.report(w)
		fmt.Printf("  the shards sent %.0f messages\n", w.metric(series)-before)
		audience.leave(w)
	}
}

// BenchmarkPubSubOnValkey does the same to a Valkey cluster with a server for each node, and no distance between them.
func BenchmarkPubSubOnValkey(b *testing.B) {
	w := start(b)
	w.clients = maps.Clone(w.clients)
	var servers []*valkeytest.Server
	for i, n := range w.cluster.Nodes {
		s := valkeytest.Start(b, "--cluster-enabled", "yes", "--maxclients", "19000", "--tcp-backlog", "4096")
		w.must(s.ClusterAddSlotsRange(b.Context(), 16384*i/len(w.cluster.Nodes), 16384*(i+1)/len(w.cluster.Nodes)-1).Err())
		_, port, _ := net.SplitHostPort(s.Addr)
		for _, other := range servers {
			w.must(other.Do(b.Context(), "CLUSTER", "MEET", "127.0.0.1", port, s.ConfigGet(b.Context(), "cluster-port").Val()["cluster-port"]).Err())
		}
		servers, w.clients[n.Name] = append(servers, s), w.connect(s.Addr)
	}
	for _, s := range servers {
		for !strings.Contains(s.ClusterInfo(b.Context()).Val(), "cluster_state:ok") {
			time.Sleep(100 * time.Millisecond)
		}
	}
	seconds := func() (total float64) {
		for _, s := range servers {
			total += w.secondsUsed(s.Client)
		}
		return total
	}
	w.flood("warming up", *rateFlag, publishDate)
	for _, count := range []int{*subscribersFlag / 100, *subscribersFlag} {
		audience := w.gather(count, func(node int) string { return servers[node].Addr })
		began, spent := time.Now(), seconds()
		w.flood(fmt.Sprintf("messages for %d subscribers, beside an idle Homestead", count), *rateFlag, publishDate)
		fmt.Printf("  Valkey took %.2f cores\n", (seconds()-spent)/time.Since(began).Seconds())
		audience.report(w)
		audience.leave(w)
	}
}

func (w world) secondsUsed(server *redis.Client) (total float64) {
	for _, field := range []string{"used_cpu_sys", "used_cpu_user"} {
		used, err := strconv.ParseFloat(server.InfoMap(w.Context(), "cpu").Item("CPU", field), 64)
		w.must(err)
		total += used
	}
	return total
}

// BenchmarkOneChannel prints what it costs one node, and then one Valkey, to give each message to many subscribers. Run it with -benchtime 1x.
func BenchmarkOneChannel(b *testing.B) {
	const subscribers, ticks, tick, channel = 5000, 50, 100 * time.Millisecond, "{" + usWest + "/all}"
	w := startWith(b, twoRegions())
	for i, server := range []*redis.Client{w.at(usWest), valkeytest.Start(b).Client} {
		for _, burst := range []int{1, 20} {
			audience := w.openAll(slices.Repeat([]subscription{{server.Options().Addr, usWest, channel}}, subscribers))
			spent, ticker := w.secondsUsed(server), time.Tick(tick)
			for range ticks {
				pipe := server.Pipeline()
				for range burst {
					pipe.Do(b.Context(), publishDate(channel, 0)...)
				}
				_, err := pipe.Exec(b.Context())
				w.must(err)
				<-ticker
			}
			fmt.Printf("%s, %d messages at a time: %.2f µs of CPU for each delivery\n", []string{"Homestead", "Valkey"}[i], burst,
				(w.secondsUsed(server)-spent)*1e6/float64(subscribers*ticks*burst))
			audience.report(w)
			audience.leave(w)
		}
	}
}

// A subscription has a connection of its own, to a node in some region.
type subscription struct{ Addr, Region, Channel string }

// A hearing has how long messages took, by their home and their subscriber's region, and how many subscribers were closed.
type hearing struct {
	Delays map[[2]string][]time.Duration
	Closed int
}

// An audience is some processes, as one may not open enough files. Each answers its subscriptions with
// an empty hearing once they are confirmed, and the end of its input with the real one.
type audience []audienceProcess

type audienceProcess struct {
	*exec.Cmd
	in  io.Closer
	out *gob.Decoder
}

// gather gives so many users' channels one subscriber each, in any region.
func (w world) gather(count int, addr func(node int) string) audience {
	regions, all := w.cluster.Regions, make([]subscription, count)
	for i := range all {
		user, node := i/len(regions), i/len(regions)%len(w.cluster.Nodes)
		all[i] = subscription{addr(node), w.cluster.Nodes[node].Region, fmt.Sprintf("{%s/%d}", regions[i%len(regions)], user%eventUsers)}
	}
	return w.openAll(all)
}

func (w world) openAll(all []subscription) (a audience) {
	const connectionsEach = 12_500
	self, err := os.Executable()
	w.must(err)
	began := time.Now()
	for some := range slices.Chunk(all, connectionsEach) {
		process := exec.CommandContext(w.Context(), self, "subscribe")
		process.Stderr = os.Stderr
		in, inErr := process.StdinPipe()
		out, outErr := process.StdoutPipe()
		w.must(errors.Join(inErr, outErr, process.Start()))
		w.must(gob.NewEncoder(in).Encode(some))
		a = append(a, audienceProcess{process, in, gob.NewDecoder(out)})
	}
	for _, p := range a {
		w.must(p.out.Decode(new(hearing)))
	}
	fmt.Printf("%d connections subscribed in %.1f s\n", len(all), time.Since(began).Seconds())
	return a
}

func (a audience) report(w world) {
	time.Sleep(time.Second)
	delays, closed := map[[2]string][]time.Duration{}, 0
	for _, p := range a {
		var h hearing
		w.must(errors.Join(p.in.Close(), p.out.Decode(&h)))
		for way, some := range h.Delays {
			delays[way] = append(delays[way], some...)
		}
		closed += h.Closed
	}
	fmt.Printf("  %d subscribers were closed, and messages took %v\n", closed, &waits{all: slices.Concat(slices.Collect(maps.Values(delays))...)})
	for _, home := range w.cluster.Regions {
		for _, region := range w.cluster.Regions {
			if some := delays[[2]string{home, region}]; len(some) > 0 && len(delays) > 1 {
				fmt.Printf("    %s to %s: %v\n", home, region, &waits{all: some})
			}
		}
	}
}

func (a audience) leave(w world) {
	for _, p := range a {
		w.must(p.Wait())
	}
}

// runAudience is one of an audience's processes.
func runAudience() error {
	var subscriptions []subscription
	if err := gob.NewDecoder(os.Stdin).Decode(&subscriptions); err != nil {
		return err
	}
	var mu sync.Mutex
	var dialling errgroup.Group
	dialling.SetLimit(32)
	heard, out := hearing{Delays: map[[2]string][]time.Duration{}}, gob.NewEncoder(os.Stdout)
	for _, s := range subscriptions {
		dialling.Go(func() error {
			home, _, _ := strings.Cut(s.Channel[1:], "/")
			return s.open(func(delay time.Duration, err error) {
				mu.Lock()
				defer mu.Unlock()
				if way := [2]string{home, s.Region}; err == nil {
					heard.Delays[way] = append(heard.Delays[way], delay)
				} else {
					heard.Closed++
				}
			})
		})
	}
	if err := dialling.Wait(); err != nil {
		return err
	}
	err := out.Encode(hearing{})
	_, _ = io.Copy(io.Discard, os.Stdin)
	mu.Lock()
	defer mu.Unlock()
	return errors.Join(err, out.Encode(heard))
}

// open returns once the subscription is confirmed. From then on it tells of each message's delay, and of the connection's end.
func (s subscription) open(tell func(time.Duration, error)) error {
	conn, err := net.Dial("tcp", s.Addr)
	if err != nil {
		return err
	}
	var buf []byte
	room := make([]byte, 512) // which grows while reads fill it
	next := func() (resp.Value, error) {
		for {
			v, size, err := resp.ParseReply(buf)
			if buf = buf[size:]; size > 0 || err != nil {
				return v, err
			}
			kept := copy(room, buf)
			n, err := conn.Read(room[kept:])
			if buf = room[:kept+n]; err != nil {
				return v, err
			} else if len(buf) == len(room) {
				room = make([]byte, 2*len(room))
			}
		}
	}
	if _, err := conn.Write(resp.AppendCommand(nil, "SUBSCRIBE", s.Channel)); err != nil {
		return err
	} else if v, err := next(); err != nil || v.IsError() {
		return fmt.Errorf("SUBSCRIBE got %v, %w", v, err)
	}
	go func() {
		v, err := next()
		for ; err == nil; v, err = next() {
			_, _ = v.Next(), v.Next()
			sent, _ := strconv.ParseInt(string(v.Next().Bytes), 10, 64)
			tell(time.Since(time.Unix(0, sent)), nil)
		}
		tell(0, err)
	}()
	return nil
}
