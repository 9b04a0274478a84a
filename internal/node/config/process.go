// Package config reads the files that configure nodes and gateways, and
// generates them from a description of the cluster.
package config

import (
	"crypto/tls"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// Process is one node's or gateway's configuration, loaded and validated.
type Process struct {
	Cluster *topology.Cluster
	// Self is this node. A gateway has ID 0, and no zone or peer address.
	Self topology.Node

	ClientListen string
	// ClusterListen is empty for a gateway, and for a node without a cluster port.
	ClusterListen string
	PeerListen    string // empty for a gateway
	HTTPListen    string // empty: no metrics or health endpoints

	Dir         string // empty for a gateway
	MemoryBytes int64  // for all caches
	LogBytes    int64  // log kept for replicas and regions that lag

	TokenKey  []byte // authenticates session tokens
	Users     []access.User
	ClientTLS *tls.Config // nil: plain
	PeerTLS   *tls.Config // mutual; nil: plain

	AuditFile string // empty: records go only to the log

	CertificateEnds []CertificateEnd
	// Files are those that the credentials came from, with the process's own first.
	Files []string
	// ListsMembers says that the cluster's file has every node in its list of good certificates.
	ListsMembers bool

	Backup        *backup.Schedule // or nil
	HistoryBucket bucket.Bucket    // or nil

	// LinksFile names the emulated network of a dev cluster.
	LinksFile string
	// FS holds the log and the store. Only tests and dev clusters set it, to give a node a bad or an emulated disk.
	FS vfs.FS
	// ClockError, unless nil, is added to the wall clock. Only tests set it.
	ClockError func() time.Duration
	// SyncDelay, unless nil, holds back the syncs of a dev cluster's logs.
	SyncDelay func() time.Duration
}

// IsGateway reports whether the process only routes requests, and stores nothing.
func (p *Process) IsGateway() bool { return p.Self.ID == 0 }
