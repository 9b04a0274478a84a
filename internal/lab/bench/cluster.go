package bench

import (
	"context"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const (
	// observeTimeout keeps a silent node from delaying the next second's sample.
	observeTimeout = 700 * time.Millisecond
	healthTimeout  = 2 * time.Second
)

// A cluster is the Homestead cluster that a cluster.json describes.
type cluster struct {
	path     string
	manifest *dev.Manifest
	regions  []string
	gateways []dev.ManifestNode
	target   *driver.Target

	cpu      meter
	counters map[results.Counter]*meter
}

// UseCluster points the options at the cluster that a cluster.json describes.
// If gateways has any addresses, by region, the load goes through those alone.
func (o *Options) UseCluster(path string, gateways map[string][]string) error {
	manifest, err := dev.ReadManifest(path)
	if err != nil {
		return err
	}
	if err := checkManifest(manifest, o.Workload); err != nil {
		return fmt.Errorf("%s cannot run this workload: %w", path, err)
	}
	c := &cluster{path: path, manifest: manifest, regions: o.Workload.Regions, target: &o.Target, counters: map[results.Counter]*meter{}}
	for region := range gateways {
		if !slices.Contains(c.regions, region) {
			return fmt.Errorf("the workload has no region %q for a gateway", region)
		}
	}
	o.Target.Addrs, o.profiled = nil, slices.Clone(manifest.Nodes)
	for _, region := range c.regions {
		addrs := gateways[region]
		for _, addr := range addrs {
			gateway := dev.ManifestNode{Addr: addr}
			if i := slices.IndexFunc(manifest.Gateways, func(g dev.ManifestGateway) bool { return g.Addr == addr && g.PID != 0 }); i >= 0 {
				gateway = manifest.Gateways[i].Process()
				o.profiled = append(o.profiled, gateway)
			}
			c.gateways = append(c.gateways, gateway)
		}
		if len(gateways) == 0 {
			for _, node := range manifest.NodesIn(region) {
				if o.Target.FollowSlots && node.ClusterAddr != "" {
					node.Addr = node.ClusterAddr
				}
				addrs = append(addrs, node.Addr)
			}
		}
		if len(addrs) == 0 {
			return fmt.Errorf("region %s has no gateway", region)
		}
		o.Target.Addrs = append(o.Target.Addrs, addrs)
	}
	o.Target.FollowSlots = o.Target.FollowSlots && len(gateways) == 0
	o.Servers = c
	if dev.CanResume(filepath.Dir(path)) {
		o.Injector = c
	}
	return nil
}

func checkManifest(m *dev.Manifest, w *workload.Workload) error {
	for _, region := range w.Regions {
		if len(m.NodesIn(region)) == 0 {
			return fmt.Errorf("it has no nodes in %s", region)
		}
	}
	for _, fault := range w.Faults {
		target, _ := w.TargetOf(fault)
		nodes := m.NodesIn(w.Regions[target.Region])
		if target.Node >= len(nodes) {
			return fmt.Errorf("it has no node %s", fault.Target)
		}
		if fault.Do == workload.WipeRegion && nodes[0].HTTP == "" {
			return fmt.Errorf("it gives no http address at which to learn that %s is rebuilt", fault.Target)
		}
	}
	// Only an emulated network is on record. A real one is the operator's to match.
	emulated := slices.ContainsFunc(m.Nodes, isLocal) && m.RTTMillis != nil
	if emulated && (!slices.Equal(m.Regions, w.Regions) || !reflect.DeepEqual(m.RTTMillis, w.RTTMillis) ||
		m.LossPercent != w.LossPercent || m.JitterMillis != w.JitterMillis || m.Hardware != w.Hardware) {
		return fmt.Errorf("its regions, round trips, loss, jitter or disks differ; give %q the same workload", "homestead dev")
	}
	return nil
}

func isLocal(node dev.ManifestNode) bool {
	host, _, _ := net.SplitHostPort(node.Addr)
	return node.PID > 0 && net.ParseIP(host).IsLoopback()
}

func (c *cluster) Fault(verb string, targets ...string) error {
	return dev.Fault(filepath.Dir(c.path), verb, targets...)
}

func (c *cluster) LinkBytes(a, b string) (uint64, error) {
	there, back, err := dev.LinkBytes(filepath.Dir(c.path), a, b)
	return there + back, err
}

// A meter adds up the counters of processes that come and go.
type meter struct {
	last  map[string]float64
	total float64
}

func (m *meter) read(process string, value float64) {
	if m.last == nil {
		m.last = map[string]float64{}
	}
	if value < m.last[process] { // it has restarted
		m.last[process] = 0
	}
	m.total += value - m.last[process]
	m.last[process] = value
}

// currentNodes reads the file again, since a restarted node has a new pid.
func (c *cluster) currentNodes() []dev.ManifestNode {
	if current, err := dev.ReadManifest(c.path); err == nil {
		return current.Nodes
	}
	return c.manifest.Nodes
}

func (c *cluster) LocalProcesses() (pids []int) {
	for _, node := range slices.Concat(c.currentNodes(), c.gateways) {
		if isLocal(node) && node.State != dev.Stopped {
			pids = append(pids, node.PID)
		}
	}
	return pids
}

func (c *cluster) Saving(ctx context.Context) float64 { return c.Totals(ctx)[results.BytesWritten] }

func (c *cluster) Unsaved(ctx context.Context) float64 {
	var unsaved, nodes float64
	survey(c, func(node dev.ManifestNode) map[string]float64 {
		if node.HTTP == "" || node.State == dev.Stopped {
			return nil
		}
		if metrics := metricsOf(ctx, node); len(metrics) > 0 {
			return metrics
		}
		return map[string]float64{dirtyMetric: math.Inf(1)}
	}, func(_ string, metrics map[string]float64) { unsaved, nodes = unsaved+metrics[dirtyMetric], nodes+1 })
	return unsaved / max(nodes, 1)
}

const dirtyMetric = "homestead_store_dirty_bytes"

// survey asks all processes at once, and then takes their answers in turn.
func survey[Values ~map[Name]float64, Name comparable](c *cluster, ask func(dev.ManifestNode) Values, take func(process string, values Values)) {
	nodes := slices.Concat(c.currentNodes(), c.gateways)
	answers := make([]Values, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { answers[i] = ask(node) })
	}
	asking.Wait()
	for i, node := range nodes {
		if len(answers[i]) > 0 {
			take(fmt.Sprint(node.Addr, " ", node.PID), answers[i])
		}
	}
}

// The names of Prometheus's standard measures of a process.
const (
	cpuMetric = "process_cpu_seconds_total"
	rssMetric = "process_resident_memory_bytes"
)

func (c *cluster) Usage(ctx context.Context) (usage results.Usage) {
	usage.Unseen = true
	survey(c, func(node dev.ManifestNode) map[string]float64 { return c.usageOf(ctx, node) },
		func(process string, values map[string]float64) {
			c.cpu.read(process, values[cpuMetric])
			usage.Unseen = false
			usage.RSSBytes += int64(values[rssMetric])
			usage.NodeRSSBytes = max(usage.NodeRSSBytes, int64(values[rssMetric]))
		})
	usage.CPUSeconds = c.cpu.total
	return usage
}

// usageOf prefers the kernel's word to the process's own.
func (c *cluster) usageOf(ctx context.Context, node dev.ManifestNode) map[string]float64 {
	if node.HTTP == "" && node.PID == 0 {
		reply, err := c.target.Ask(ctx, node.Addr, observeTimeout, "INFO")
		if err != nil {
			return nil
		}
		info := parseNumbers(string(reply.Bytes), ":")
		if cpu := info["used_cpu_user"] + info["used_cpu_sys"]; cpu > 0 {
			return map[string]float64{cpuMetric: cpu, rssMetric: info["used_memory_rss"]}
		}
		node.PID = int(info["process_id"])
	}
	if isLocal(node) {
		if process, err := procfs.NewProc(node.PID); err == nil {
			if stat, err := process.Stat(); err == nil {
				return map[string]float64{cpuMetric: stat.CPUTime(), rssMetric: float64(stat.ResidentMemory())}
			}
		}
	}
	return metricsOf(ctx, node)
}

// counterMetrics names the metric behind each counter that nodes keep.
var counterMetrics = map[results.Counter]string{
	results.Allocations:    "go_memstats_mallocs_total",
	results.AllocatedBytes: "go_memstats_alloc_bytes_total",
	results.PageCacheReads: "homestead_store_page_cache_reads_total",
	results.HistoryReads:   "homestead_store_disk_reads_total",
	results.Lookups:        "homestead_store_lookups_total",
	results.BytesRead:      "homestead_disk_read_bytes_total",
	results.BytesWritten:   "homestead_disk_written_bytes_total",
	results.Syncs:          "homestead_log_sync_seconds_count",
	results.BytesSent:      "homestead_peer_sent_bytes_total",
	results.Frames:         "homestead_peer_sent_frames_total",
	results.Elections:      "homestead_elections_total",
	results.Handovers:      "homestead_handovers_total",
	results.Takeovers:      "homestead_takeovers_total",
	results.Rebuilds:       "homestead_rebuilds_total",
	results.Moves:          "homestead_moves_total",
	results.Hops:           "homestead_forwarded_writes_total",
}

func (c *cluster) Totals(ctx context.Context) results.Totals {
	totals := results.Totals{}
	take := func(source string, counts results.Totals) {
		for counter, count := range counts {
			if c.counters[counter] == nil {
				c.counters[counter] = new(meter)
			}
			c.counters[counter].read(source, count)
			totals[counter] = c.counters[counter].total
		}
	}
	survey(c, func(node dev.ManifestNode) results.Totals { return totalsOf(ctx, node) }, take)
	for _, node := range c.manifest.Nodes {
		if isLocal(node) {
			take(DeviceTotals(node.Dir))
		}
	}
	return totals
}

func totalsOf(ctx context.Context, node dev.ManifestNode) results.Totals {
	totals, metrics := results.Totals{}, metricsOf(ctx, node)
	if isLocal(node) {
		totals = ProcessTotals(node.PID)
	}
	for counter, metric := range counterMetrics {
		if value, ok := metrics[metric]; ok {
			totals[counter] = value
		}
	}
	return totals
}

func (c *cluster) Ready(ctx context.Context, region int) (ready, known bool) {
	nodes := c.manifest.NodesIn(c.regions[region])
	return dev.CheckReady(ctx, nodes...) == nil, nodes[0].HTTP != ""
}

// Serving asks a release without /servingz whether it is ready.
func (c *cluster) Serving(ctx context.Context, region int) (share float64, known bool) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	var (
		nodes   = c.manifest.NodesIn(c.regions[region])
		passing atomic.Int64
		asking  sync.WaitGroup
	)
	for _, node := range nodes {
		asking.Go(func() {
			if _, err := node.Get(ctx, "/servingz"); err == nil || strings.HasPrefix(err.Error(), "404 ") && dev.CheckReady(ctx, node) == nil {
				passing.Add(1)
			}
		})
	}
	asking.Wait()
	return float64(passing.Load()) / float64(len(nodes)), nodes[0].HTTP != ""
}

func metricsOf(ctx context.Context, node dev.ManifestNode) map[string]float64 {
	return parseNumbers(metricsPage(ctx, node), " ")
}

// metricsPage is empty if the node does not answer.
func metricsPage(ctx context.Context, node dev.ManifestNode) string {
	ctx, cancel := context.WithTimeout(ctx, observeTimeout)
	defer cancel()
	page, _ := node.Get(ctx, "/metrics")
	return string(page)
}

// parseNumbers reads lines of a name and a number, and adds up the series of a
// metric that has labels.
func parseNumbers(text, separator string) map[string]float64 {
	numbers := map[string]float64{}
	for line := range strings.Lines(text) {
		cut := strings.LastIndex(line, separator)
		if value, err := strconv.ParseFloat(strings.TrimSpace(line[cut+1:]), 64); err == nil && cut > 0 {
			name, _, _ := strings.Cut(line[:cut], "{")
			numbers[name] += value
		}
	}
	return numbers
}
