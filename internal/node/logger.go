package node

import (
	"io"
	"log/slog"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/logqueue"
)

// A Logger writes lines of JSON, and never waits for their reader.
type Logger struct {
	*slog.Logger
	*logqueue.Queue
}

// NewLogger returns a logger that adds some attributes to each line, and calls the cluster's
// nodes by their names.
func NewLogger(w io.Writer, cluster *topology.Cluster, attributes ...any) *Logger {
	l := new(Logger)
	l.Queue = logqueue.New(w, func(dropped uint64) { l.Warn("lines are missing, as nothing read the log", "lines", dropped) })
	l.Logger = slog.New(newHandler(l.Queue, cluster)).With(attributes...)
	return l
}

func newHandler(w io.Writer, cluster *topology.Cluster) slog.Handler {
	nodes := slices.Concat(cluster.Nodes, cluster.Newcomers)
	nameOf := func(id topology.NodeID) string {
		if i := slices.IndexFunc(nodes, func(n topology.Node) bool { return n.ID == id }); i >= 0 {
			return nodes[i].Name
		}
		return strconv.FormatUint(uint64(id), 10)
	}
	return slog.NewJSONHandler(w, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		switch value := a.Value.Any().(type) {
		case topology.NodeID:
			return slog.String(a.Key, nameOf(value))
		case []topology.NodeID:
			var names []string
			for _, id := range value {
				names = append(names, nameOf(id))
			}
			return slog.Any(a.Key, names)
		}
		return a
	}})
}
