package results

// Usage is what the servers have used since the measurement began.
type Usage struct {
	CPUSeconds float64 `json:"cpu_s"`
	// Unseen says that no server could be observed, so CPUSeconds is out of date.
	Unseen bool `json:"unseen,omitempty"`
	// These two are not cumulative: the memory of all servers, and of the largest.
	RSSBytes     int64 `json:"rss_bytes"`
	NodeRSSBytes int64 `json:"node_rss_bytes"`
}

// A Counter names something that servers count, or that their kernel counts for them.
type Counter string

// The counters.
const (
	KernelMicros    Counter = "kernel_cpu_us"
	ContextSwitches Counter = "context_switches"
	Allocations     Counter = "allocations"
	AllocatedBytes  Counter = "allocated_bytes"
	DeviceReads     Counter = "device_reads" // by any program, from the disks that hold the servers' folders
	PageCacheReads  Counter = "history_page_cache_reads"
	HistoryReads    Counter = "history_disk_reads"
	Lookups         Counter = "table_lookups"
	BytesRead       Counter = "disk_bytes_read"
	BytesWritten    Counter = "disk_bytes_written"
	Syncs           Counter = "log_syncs"
	BytesSent       Counter = "peer_bytes_sent"
	Frames          Counter = "peer_frames_sent"

	Elections Counter = "elections" // that were won, after a handover or not
	Handovers Counter = "handovers"
	Takeovers Counter = "takeovers"
	Rebuilds  Counter = "rebuilds"

	Moves Counter = "moves"
	Hops  Counter = "forwarded_writes"
)

// The counters of work that grows with the load, and of events that should be
// rare, in the order in which they are printed.
var (
	workCounters = []Counter{
		KernelMicros, ContextSwitches, Allocations, AllocatedBytes, DeviceReads, PageCacheReads, HistoryReads, Lookups,
		BytesRead, BytesWritten, Syncs, BytesSent, Frames,
	}
	eventCounters = []Counter{Elections, Handovers, Takeovers, Rebuilds}
)

// Totals holds the sums, over all servers, of the counters that could be read.
type Totals map[Counter]float64

// Since returns the growth of the counters that were read both times.
func (t Totals) Since(before Totals) Totals {
	growth := Totals{}
	for counter, from := range before {
		if to, ok := t[counter]; ok {
			growth[counter] = to - from
		}
	}
	return growth
}

// per returns the totals of work, each divided by n.
func (t Totals) per(n float64) Totals {
	shares := Totals{}
	for _, counter := range workCounters {
		if total, ok := t[counter]; ok && n > 0 {
			shares[counter] = total / n
		}
	}
	return shares
}
