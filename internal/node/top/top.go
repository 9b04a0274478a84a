// Package top is `homestead top`: what each process says of its load, and the picture that those reports add up to.
package top

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/activity"
)

// reportedUsers bounds a process's report.
const reportedUsers = 200

// A Report is the reply to HS.ADMIN TOP. Its rates are those of the process's own clients.
type Report struct {
	Process
	Users  []User                           `json:"users"`
	Shards map[topology.Shard]activity.Rate `json:"shards"`
	// Gateways counts those that are connected to it.
	Gateways int `json:"gateways"`
}

// A Process is a node or a gateway.
type Process struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	activity.Rate
	Gateway       bool    `json:"gateway,omitempty"`
	Cores         float64 `json:"cores"`
	ResidentBytes uint64  `json:"resident_bytes"`
	Clients       int     `json:"clients"`
	Leads         int     `json:"leads"`
}

// A User is a partition. Its name is quoted, as it may have any bytes.
type User struct {
	Name  string         `json:"name"`
	Shard topology.Shard `json:"shard"`
	activity.Rate
	Samples int `json:"samples"`
	// Regions are those that its requests arrive in.
	Regions []string `json:"regions,omitempty"`
}

// A Shard is one's load in one region.
type Shard struct {
	Shard  topology.Shard `json:"shard"`
	Region string         `json:"region"`
	activity.Rate
}

// Measure completes a process's report. It takes a moment, to see how busy the processors are.
func Measure(p Process, cluster *topology.Cluster, samples *activity.Samples, now func() time.Duration) Report {
	const moment = 200 * time.Millisecond
	used := func() time.Duration {
		user, system := activity.ProcessorTime()
		return user + system
	}
	began, before := now(), used()
	time.Sleep(moment)
	p.Cores = float64(used()-before) / float64(now()-began)
	_, p.ResidentBytes = activity.Memory()

	r, users := Report{Process: p, Shards: map[topology.Shard]activity.Rate{}}, userSums{}
	samples.Recent(now(), func(name string, slot topology.Slot, rate activity.Rate) {
		shard := cluster.ShardOf(slot)
		r.Rate, r.Shards[shard] = r.Plus(rate), r.Shards[shard].Plus(rate)
		users.add(User{Name: strconv.Quote(name), Shard: shard, Rate: rate, Samples: 1}, p.Region)
	})
	r.Users = busiest(slices.Collect(maps.Values(users)), reportedUsers)
	return r
}

// userSums are by name and shard, since long names are cut short.
type userSums map[userKey]User

type userKey struct {
	name  string
	shard topology.Shard
}

func (sums userSums) add(u User, region string) {
	key := userKey{u.Name, u.Shard}
	sum := sums[key]
	if u.Rate, u.Samples, u.Regions = u.Plus(sum.Rate), u.Samples+sum.Samples, sum.Regions; !slices.Contains(u.Regions, region) {
		u.Regions = append(u.Regions, region)
	}
	sums[key] = u
}

func busiest[T interface{ Total() float64 }](all []T, most int) []T {
	slices.SortStableFunc(all, func(a, b T) int { return cmp.Compare(b.Total(), a.Total()) })
	return all[:min(len(all), most)]
}

// A View is the busiest of a cluster.
type View struct {
	activity.Rate
	Users     []User    `json:"users"`
	Shards    []Shard   `json:"shards"`
	Processes []Process `json:"processes"`
	// Silent counts the processes that gave no report, and UnseenGateways those that were not asked.
	Silent         int `json:"silent"`
	UnseenGateways int `json:"unseen_gateways"`
}

// Summarize keeps some rows of each kind. The report of a silent process is empty.
func Summarize(reports []Report, rows int) (v View) {
	users, shards, seen := userSums{}, map[Shard]activity.Rate{}, 0
	for _, r := range reports {
		if r.Name == "" {
			v.Silent++
			continue
		} else if slices.ContainsFunc(v.Processes, func(p Process) bool { return p.Name == r.Name }) { // by another address
			continue
		} else if r.Gateway {
			seen++
		}
		v.Rate, v.Processes, v.UnseenGateways = v.Plus(r.Rate), append(v.Processes, r.Process), max(v.UnseenGateways, r.Gateways)
		for _, u := range r.Users {
			users.add(u, r.Region)
		}
		for shard, rate := range r.Shards {
			key := Shard{Shard: shard, Region: r.Region}
			shards[key] = shards[key].Plus(rate)
		}
	}
	for shard, rate := range shards {
		shard.Rate = rate
		v.Shards = append(v.Shards, shard)
	}
	// Among millions of idle users, some are always sampled once.
	maps.DeleteFunc(users, func(_ userKey, u User) bool { return u.Samples < 2 })
	slices.SortStableFunc(v.Processes, func(a, b Process) int { return cmp.Compare(b.Cores, a.Cores) })
	v.Users, v.Shards = busiest(slices.Collect(maps.Values(users)), rows), busiest(v.Shards, rows)
	v.Processes, v.UnseenGateways = v.Processes[:min(len(v.Processes), rows)], max(v.UnseenGateways-seen, 0)
	return v
}

// String lays the view out for a terminal.
func (v View) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s reads and %s writes a second, judged by one request in %d.\n", whole(v.Reads), whole(v.Writes), activity.CallsPerSample)
	if v.Silent > 0 {
		fmt.Fprintf(&b, "Processes that gave no report: %d. See `homestead status`.\n", v.Silent)
	}
	if v.UnseenGateways > 0 {
		fmt.Fprintf(&b, "Gateways whose clients are left out: %d or more. Name each with --gateway.\n", v.UnseenGateways)
	}
	table(&b, "USER\tREADS/S\tWRITES/S\tSHARD\tFROM", v.Users, func(u User) string {
		return fmt.Sprintf("%s\t%s\t%d\t%s", u.Name, cells(u.Rate), u.Shard, strings.Join(u.Regions, ", "))
	})
	table(&b, "SHARD\tREADS/S\tWRITES/S\tFROM", v.Shards, func(s Shard) string {
		return fmt.Sprintf("%d\t%s\t%s", s.Shard, cells(s.Rate), s.Region)
	})
	table(&b, "NODE\tREADS/S\tWRITES/S\tCORES\tMEMORY\tCLIENTS\tLEADS", v.Processes, func(p Process) string {
		return fmt.Sprintf("%s\t%s\t%.2f\t%s\t%d\t%d", p.Name, cells(p.Rate), p.Cores, humanize.IBytes(p.ResidentBytes), p.Clients, p.Leads)
	})
	return b.String()
}

func table[T any](out io.Writer, heading string, rows []T, line func(T) string) {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	_, _ = fmt.Fprintln(w, "\n"+heading)
	for _, row := range rows {
		_, _ = fmt.Fprintln(w, line(row))
	}
	_ = w.Flush() // a Builder takes everything
}

func cells(r activity.Rate) string { return whole(r.Reads) + "\t" + whole(r.Writes) }

func whole(rate float64) string { return humanize.Comma(int64(rate + 0.5)) }
