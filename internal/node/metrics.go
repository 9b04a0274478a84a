package node

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/sys/diskem"
)

// metricsHandler serves /metrics. The parts of a node keep plain counters, which
// only a scrape turns into metrics.
func (n *node) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8, Timeout: 10 * time.Second})
}

// metrics presents a node to Prometheus.
type metrics struct{ *node }

// Describe names nothing, so that each metric is defined once, where it is read.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	s, now := scrape(out), m.status()
	s.gauge("info", "Always 1; the labels describe the process.", 1, "node", now.Node, "region", now.Region, "version", now.Version)
	s.gauge("ready", "Whether /readyz succeeds.", oneIf(now.Ready))
	s.gauge("clock_agreed", "Whether the process knows the date, from its own clock and other nodes'.", oneIf(!now.Clock.Unknown))
	s.gauge("clock_skew_seconds", "How far its wall clock is ahead of that date.", float64(now.Clock.SkewMillis)/1e3)
	s.counter("clock_leaps_total", "Times that the machine was suspended, or its wall clock set.", now.Clock.Leaps)
	s.histogram("reactor_pass_seconds", "Time that a reactor worked before it looked at its sockets again.", m.loop.passTimes)
	s.gauge("reactors", "Reactors that have shards or clients. There is at most one for each core.", float64(m.reactors.inUse.Load()))
	collectKernel(s)
	s.counter("dropped_log_lines_total", "Lines that found the reader of standard error stuck or gone.", m.lines.Dropped())
	m.collectCredentials(s)
	m.collectClients(s)
	m.collectPeers(s)
	if !m.config.IsGateway() {
		m.collectCells(s, now)
		m.collectEvents(s)
		m.collectDisk(s, now)
		collectRelays(s, &now.Events)
	}
	if now.Backup != nil {
		s.gauge("backup_age_seconds", "How far the backup is behind, in the worst of the shards that the node has.", now.Backup.AgeSeconds)
		s.gauge("backup_failing", "Whether the node cannot write the backup, or does not find what others write.", oneIf(now.Backup.Trouble != ""))
	}
}

func collectRelays(s scrape, now *outbox.Status) {
	s.gauge("sends_waiting", "Sends that the node has yet to deliver.", float64(now.Waiting))
	s.gauge("oldest_send_seconds", "How long the oldest of those has waited.", now.OldestSeconds)
	s.counter("sends_delivered_total", "Sends that it has seen run at their receivers.", now.Delivered)
	s.counter("sends_failed_total", "Those of them that failed there.", now.Failed)
	s.gauge("feed_lag_seconds", "The age of the oldest change that the node has yet to put in its feed.", now.LagSeconds)
	s.counter("feed_gaps_total", "Times that it found changes to be lost to the feeds.", now.Gaps)
}

// collectKernel gives what /proc shows of the process, beyond the standard metrics.
func collectKernel(s scrape) {
	if process, err := procfs.Self(); err == nil {
		if io, err := process.IO(); err == nil {
			s.counter("disk_read_bytes_total", "Bytes that the process had read from disks.", io.ReadBytes)
			s.counter("disk_written_bytes_total", "Bytes that the process had written to disks.", io.WriteBytes+diskem.WrittenBytes())
		}
	}
}

func (m metrics) collectClients(s scrape) {
	calls := m.host.Router().Counters()
	for outcome, name := range [...]string{call.Answered: "answered", call.Refused: "refused", call.Unknown: "unknown"} {
		const help = "Writes, and reads that could not be answered on the spot, by how they ended."
		s.counter("calls_total", help, calls.Reads[outcome].Load(), "kind", "read", "outcome", name)
		s.counter("calls_total", help, calls.Writes[outcome].Load(), "kind", "write", "outcome", name)
	}
	s.counter("calls_passed_on_total", "Clients' calls for a shard that another node leads, which take a hop.", m.passedOn.Load())
	s.histogram("write_wait_seconds", "Time from a write's arrival to its confirmation.", &calls.WriteWait)
	s.histogram("read_wait_seconds", "Time from a read's arrival to its answer, unless that was given on the spot.", &m.server.Activity().ReadWait)
	for name, count := range m.server.Activity().Commands() {
		s.counter("command_calls_total", "Clients' requests, by their command.", count.Calls, "command", name)
	}

	for limit, count := range m.server.Refusals.Counts() {
		s.counter("refusals_total", "Clients' requests that were refused, by the limit that they met.", count, "limit", limit)
	}
	s.gauge("strain", "How short of processors the process is, from 0 to 1.", float64(m.host.Strain())/float64(call.MaxStrain))
	s.gauge("processor_withheld", "The share of the processor time it asked for that went to other processes or machines.", m.Supply().Withheld)
	s.gauge("stalled", "The share of the last second in which a call would have found the process standing still for over 2 ms.", m.Supply().Stalled)
	s.gauge("busiest_reactor", "The share of the time that its busiest reactor was at work.", m.Supply().Busiest)
	s.gauge("call_room_bytes", "Memory that calls under way may take.", float64(m.budget.CallRoom()))

	stats := m.server.Stats()
	s.counter("commands_total", "Clients' requests of every kind.", stats.Commands)
	s.counter("redirects_total", "Requests that were answered with MOVED.", stats.Redirected)
	s.gauge("client_connections", "Open connections from clients.", float64(stats.Connections))
	s.gauge("client_buffered_bytes", "Memory held for clients' large requests and unread replies.", float64(stats.BufferedBytes))
	s.counter("client_connections_accepted_total", "Connections accepted from clients.", stats.Accepted)
	s.counter("client_connections_rejected_total", "Connections turned away at the limit.", stats.Rejected)
	s.counter("client_connections_dropped_total", "Connections closed for bad input, or for passing a limit.", stats.Dropped)
	s.counter("auth_failures_total", "Failed attempts to authenticate.", stats.AuthFailures)
	s.gauge("pubsub_clients", "Connections that have subscriptions.", float64(stats.PubSub.Subscribers))
	s.counter("pubsub_received_messages_total", "Messages that shards have sent to this process for its subscribers.", stats.PubSub.Received)
	s.counter("pubsub_delivered_messages_total", "Messages for subscribers, counted once for each.", stats.PubSub.Delivered)
	s.counter("pubsub_closed_clients_total", "Subscribers closed for being slow, or as they may have missed a message.", uint64(stats.PubSub.Lost))
}

func (m metrics) collectPeers(s scrape) {
	stats := m.transport.Stats()
	s.gauge("peer_connections", "Open connections with other nodes and gateways.", float64(stats.Connections))
	s.counter("peer_sent_bytes_total", "Bytes sent to peers.", stats.BytesSent)
	s.counter("peer_received_bytes_total", "Bytes received from peers.", stats.BytesReceived)
	s.counter("peer_sent_frames_total", "Frames sent to peers.", stats.FramesSent)
	s.counter("peer_received_frames_total", "Frames received from peers.", stats.FramesReceived)
	s.counter("peer_dropped_frames_total", "Frames not sent, for want of a connection or of room in a queue.", stats.FramesDropped)
}

// collectCells sums over shards, so that the number of series does not grow with
// them.
func (m metrics) collectCells(s scrape, now status.Node) {
	var led, drained, calls float64
	relayed := map[string]float64{}
	lanes := make([]struct{ owned, unwritable, stale, lagMillis float64 }, len(m.config.Cluster.Regions))
	for _, c := range now.Cells {
		calls += float64(c.Calls)
		if !c.Leads {
			continue
		}
		led, drained = led+1, drained+oneIf(c.Drained)
		for _, region := range c.Relayed {
			relayed[region]++
		}
		for id, l := range c.Lanes {
			sum := &lanes[id]
			sum.owned += oneIf(l.Writable && l.Owner == now.Region)
			sum.unwritable += oneIf(!l.Writable && !l.Unused)
			sum.stale += oneIf(!l.Fresh && !l.Unused)
			sum.lagMillis = max(sum.lagMillis, float64(l.LagMillis))
		}
	}
	s.gauge("shards", "Shards in the cluster, and so cells in each region.", float64(m.config.Cluster.ShardCount()))
	s.gauge("replicas", "Replicas on this node.", float64(len(now.Cells)))
	s.gauge("cells_led", "Cells that this node leads.", led)
	s.gauge("cells_drained", "Cells that this node leads, and that an operator has drained.", drained)
	s.gauge("calls_in_progress", "Calls that this node's replicas are working on.", calls)
	for id, name := range m.config.Cluster.Regions {
		s.gauge("cells_relaying", "Cells led here that reach a region only through a third.", relayed[name], "to", name)
		s.gauge("lanes_owned", "Lanes whose writes this node orders.", lanes[id].owned, "lane", name)
		s.gauge("lanes_unwritable", "Lanes for which a cell led here knows no live owner.", lanes[id].unwritable, "lane", name)
		s.gauge("lanes_stale", "Lanes whose copy in a cell led here is too old to read.", lanes[id].stale, "lane", name)
		s.gauge("lane_lag_seconds", "Upper bound on the age of the oldest copy in a cell led here.", lanes[id].lagMillis/1e3, "lane", name)
	}
}

func (m metrics) collectEvents(s scrape) {
	for stage, times := 0, &m.host.StageTimes().Stages; stage < len(times); stage++ {
		s.histogram("write_stage_seconds", "Time that writes spent in each stage.", &times[stage], "stage", stages.Stage(stage).String())
	}
	var sum cell.Counters
	m.onHost(func() {
		for _, c := range m.host.Cells() {
			sum.Add(c.Counters())
		}
	})
	const takeovers = "Lanes taken over: planned with the owner's consent, or forced by its silence."
	s.counter("takeovers_total", takeovers, sum.Takeovers.Planned, "kind", "planned")
	s.counter("takeovers_total", takeovers, sum.Takeovers.Forced, "kind", "forced")
	s.counter("elections_total", "Elections that this node's replicas won.", sum.Elections)
	s.counter("handovers_total", "Leads that this node's replicas handed over on purpose.", sum.Handovers)
	s.counter("rebuilds_total", "Copies of their leader's data that replicas have begun.", sum.Rebuilds)
	s.counter("moves_total", "Partitions handed off to another region.", sum.Moves)
	s.counter("forwarded_writes_total", "Writes sent to a home in another region.", sum.ForwardedWrites)
	s.counter("forwarded_reads_total", "Reads sent to a home in another region.", sum.ForwardedReads)
}

func (m metrics) collectDisk(s scrape, now status.Node) {
	var stalled bool
	m.onHost(func() { stalled = m.host.DiskStalled() })
	s.gauge("disk_stalled", "Whether a sync of the log is over a second late, or the disk has no room for one.", oneIf(stalled))
	usage, full := m.disk.Usage(), slices.ContainsFunc(now.Cells, func(c cell.Status) bool { return c.Full != "" })
	s.gauge("stored_bytes", "The size of the store's files, for all of this node's replicas.", float64(m.disk.StoredBytes()))
	s.gauge("disk_free_bytes", "Room on the disk.", float64(usage.FreeBytes))
	s.gauge("disk_reserve_bytes", "The room below which the disk counts as full.", float64(usage.ReserveBytes()))
	s.gauge("disk_level", "0 with ample room, 1 low, 2 tight, 3 down to the reserve, 4 exhausted.", float64(m.disk.Level().Grade()))
	s.gauge("refusing_for_room", "Whether a cell that the node leads refuses writes because some region's disks are full.", oneIf(full))
	s.histogram("log_sync_seconds", "Time to write and sync a batch of the log.", m.host.SyncTimes())
	stats := m.store.Stats()
	s.gauge("purges_due", "Shards whose files may still have erased data, and one more if the log may.", float64(m.store.PurgesDue()))
	s.gauge("store_dirty_bytes", "Memory held by writes that await a checkpoint.", float64(stats.DirtyBytes))
	s.gauge("store_cached_bytes", "Memory held by data that is also on disk.", float64(stats.CachedBytes))
	s.counter("store_page_cache_reads_total", "Values of history that were read from the system's page cache.", m.store.Reads().PageCache.Load())
	s.counter("store_disk_reads_total", "Reads of the disk for other values of history.", m.store.Reads().Disk.Load())
	s.gauge("bucket_bytes", "History files that are in the bucket, and not on the disk.", float64(m.store.RemoteBytes()))
	s.counter("bucket_reads_total", "Reads of those.", m.store.Tier().Counts().Reads)
	s.counter("bucket_failures_total", "Requests of any kind to that bucket that have failed.", m.store.Tier().Counts().Failures)
	s.counter("store_lookups_total", "Lookups in tables and among ONCE ids, for what was not in memory.", m.store.Reads().Lookups.Load())
	s.gauge("store_once_bytes", "Memory held by the tables of ONCE ids.", float64(m.store.OutcomeTableBytes()))
}

// A scrape takes the metrics of one request. Labels are given as name, value, ….
type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (s scrape) histogram(name, help string, h *tally.Histogram, labels ...string) {
	count, sum, buckets := h.Read()
	s <- prometheus.MustNewConstHistogram(describe(name, help, labels), count, sum, buckets)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("homestead_"+name, help, nil, named)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (m metrics) collectCredentials(s scrape) {
	for _, end := range m.credentials.CertificateEnds() {
		s.gauge("certificate_expiry_timestamp_seconds", "When a certificate expires, in Unix time.", float64(end.At.Unix()), "for", end.For)
	}
	s.gauge("config_refused", "Whether the process keeps its former users and certificates, as its files cannot be used.", float64(min(1, len(m.credentials.Refusal()))))
}
