package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

const (
	defaultLogBytes = 2 << 30
	// MinMemoryBytes is the least memory, and the least log, that a node can be given.
	MinMemoryBytes = 16 << 20
)

// File is the content of a node's or gateway's TOML file. Relative paths start
// from the file's folder. docs/operating/configuration.md explains every key.
type File struct {
	Version      int    `toml:"version"`
	ClusterFile  string `toml:"cluster_file"`
	TokenKeyFile string `toml:"token_key_file"`
	LinksFile    string `toml:"links_file,omitempty"`

	Node    string `toml:"node,omitempty"`
	Dir     string `toml:"dir,omitempty"`
	Memory  string `toml:"memory,omitempty"`
	KeptLog string `toml:"kept_log,omitempty"`

	HistoryBucket string `toml:"history_bucket,omitempty"`
	AuditFile     string `toml:"audit_file,omitempty"`

	ClientListen  string `toml:"client_listen,omitempty"`
	ClusterListen string `toml:"cluster_listen,omitempty"`
	PeerListen    string `toml:"peer_listen,omitempty"`
	HTTPListen    string `toml:"http_listen,omitempty"`

	Gateway   *Gateway   `toml:"gateway,omitempty"`
	ClientTLS *clientTLS `toml:"client_tls,omitempty"`
	PeerTLS   *mutualTLS `toml:"peer_tls,omitempty"`
	Backup    *Backup    `toml:"backup,omitempty"`
	Users     []user     `toml:"user,omitempty"`
}

// Gateway describes a gateway, which the cluster file does not list.
type Gateway struct {
	Name    string `toml:"name"`
	Region  string `toml:"region"`
	Address string `toml:"address"`
}

type user struct {
	Name           string    `toml:"name"`
	Keys           *[]string `toml:"keys,omitempty"` // before what is required, so that no file that is cut short lacks only this
	Erase          *bool     `toml:"erase,omitempty"`
	Right          string    `toml:"right"`
	PasswordHash   string    `toml:"password_hash,omitempty"`
	PasswordHashes []string  `toml:"password_hashes,omitempty"`
	Moves          *bool     `toml:"moves,omitempty"`
}

// Write saves the file.
func (f File) Write(path string) error { return f.write(path, false) }

func (f File) write(path string, forCopying bool) error {
	f.Version = formatVersion
	return writeTOML(path, "Generated. Relative paths start from this file's folder.", f, forCopying)
}

// Load reads a node's or gateway's file, and the files that it names.
func Load(path string) (*Process, error) {
	var f File
	if err := readTOML(path, &f); err != nil {
		return nil, err
	}
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	p, err := f.load(folder(base))
	if err != nil {
		return nil, inFile(path, err)
	}
	for _, name := range append([]string{filepath.Base(path)}, f.credentialFiles()...) {
		p.Files = append(p.Files, folder(base).resolve(name))
	}
	return p, nil
}

func (f *File) credentialFiles() []string {
	names := []string{f.ClusterFile}
	if t := f.ClientTLS; t != nil {
		if names = append(names, t.CertFile, t.KeyFile); t.CAFile != "" {
			names = append(names, t.CAFile)
		}
	}
	if t := f.PeerTLS; t != nil {
		names = append(names, t.CertFile, t.KeyFile, t.CAFile)
	}
	return names
}

// A folder is where relative paths start.
type folder string

func (f folder) resolve(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(f), path)
}

func (f *File) load(base folder) (*Process, error) {
	var p problems
	p.requireVersion(f.Version)
	p.require(f.ClusterFile != "", "cluster_file is missing")
	p.require(f.TokenKeyFile != "", "token_key_file is missing")
	if len(p) > 0 {
		return nil, p.err()
	}
	cluster, members, err := readCluster(base.resolve(f.ClusterFile))
	if err != nil {
		return nil, err
	}
	process, err := f.settings(cluster)
	if err != nil {
		return nil, err
	}
	p.checkMemory(process.MemoryBytes)
	process.Dir, process.LinksFile, process.AuditFile = base.resolve(f.Dir), base.resolve(f.LinksFile), base.resolve(f.AuditFile)
	process.TokenKey, err = readTokenKey(base.resolve(f.TokenKeyFile))
	p.check("token_key_file", err)
	if f.Backup != nil && f.Backup.KeyFile != "" {
		process.Backup.Key, err = ReadBackupKey(base.resolve(f.Backup.KeyFile))
		p.check("backup.key_file", err)
	}
	if f.ClientTLS != nil {
		process.ClientTLS, err = f.ClientTLS.load(base)
		p.check("client_tls", err)
	}
	if f.PeerTLS != nil {
		process.PeerTLS, err = f.PeerTLS.load(base)
		if err == nil {
			err = members.enforce(process.PeerTLS, cluster.ID)
		}
		p.check("peer_tls", err)
	}
	if len(p) > 0 {
		return nil, p.err()
	}
	process.CertificateEnds = process.certificateEnds()
	process.ListsMembers = members != nil && !members.lacksNodes
	return process, nil
}

// settings validates and converts all that needs no further file.
func (f *File) settings(cluster *topology.Cluster) (*Process, error) {
	self, err := f.identify(cluster)
	if err != nil {
		return nil, err
	}
	var p problems
	process := &Process{
		Cluster: cluster, Self: self, Users: convertUsers(&p, f.Users),
		ClientListen:  cmp.Or(f.ClientListen, self.ClientAddr),
		ClusterListen: cmp.Or(f.ClusterListen, self.ClusterAddr),
		PeerListen:    cmp.Or(f.PeerListen, self.PeerAddr),
		HTTPListen:    f.HTTPListen,
		MemoryBytes:   parseSize(&p, "memory", f.Memory, DefaultMemoryBytes(1)),
		LogBytes:      parseSize(&p, "kept_log", f.KeptLog, defaultLogBytes),
	}
	if f.HistoryBucket != "" {
		process.HistoryBucket, err = bucket.Open(f.HistoryBucket)
		p.check("history_bucket", err)
		p.require(!process.IsGateway(), "a gateway has no history_bucket")
	}
	if process.Backup = f.Backup.schedule(&p, cluster); process.IsGateway() {
		p.require(f.Backup == nil, "a gateway has no [backup]")
		p.require(f.Dir+f.KeptLog+f.PeerListen == "", "a gateway has no dir, kept_log or peer_listen")
	} else {
		p.require(f.Dir != "", "dir is missing")
	}
	f.checkListen(&p, "client_listen", process.ClientListen)
	p.require(f.ClusterListen == "" || self.ClusterAddr != "", "cluster_listen is only for a node that has a cluster_address in %s", f.ClusterFile)
	f.checkListen(&p, "cluster_listen", process.ClusterListen)
	f.checkListen(&p, "peer_listen", process.PeerListen)
	f.checkListen(&p, "http_listen", process.HTTPListen)
	return process, p.err()
}

func (f *File) identify(cluster *topology.Cluster) (topology.Node, error) {
	if (f.Node == "") == (f.Gateway == nil) {
		return topology.Node{}, errors.New("give either node or a [gateway] table")
	}
	if g := f.Gateway; g != nil {
		var p problems
		p.requireName("gateway.name", g.Name)
		region, ok := cluster.RegionNamed(g.Region)
		p.require(ok, "gateway.region is %q, and must be one of %q", g.Region, cluster.Regions)
		p.check("gateway.address", checkDialAddress(g.Address))
		return topology.Node{Name: g.Name, Region: region, ClientAddr: forClients(g.Address)}, p.err()
	}
	self, ok := nodeNamed(cluster, f.Node)
	if !ok || self.PeerAddr == "" {
		return self, fmt.Errorf("%s lists no node %q", f.ClusterFile, f.Node)
	}
	return self, nil
}

func nodeNamed(cluster *topology.Cluster, name string) (topology.Node, bool) {
	nodes := slices.Concat(cluster.Nodes, cluster.Newcomers)
	i := slices.IndexFunc(nodes, func(n topology.Node) bool { return n.Name == name })
	if i < 0 {
		return topology.Node{}, false
	}
	return nodes[i], true
}

// checkListen keeps an unprotected process off the network.
func (f *File) checkListen(p *problems, key, address string) {
	if address == "" {
		return
	}
	host, err := splitAddress(address)
	p.check(key, err)
	protected := f.ClientTLS != nil && f.PeerTLS != nil && len(f.Users) > 0
	p.require(err != nil || protected || isLoopback(host),
		"%s %q reaches beyond loopback, which needs client_tls, peer_tls and at least one user", key, address)
}

func convertUsers(p *problems, entries []user) []access.User {
	var users []access.User
	for _, entry := range entries {
		u := access.User{Name: entry.Name, PasswordHashes: entry.PasswordHashes, NoMove: entry.Moves != nil && !*entry.Moves}
		if u.NoErase = entry.Erase != nil && !*entry.Erase; entry.PasswordHash != "" {
			p.require(len(u.PasswordHashes) == 0, "user %q has both password_hash and password_hashes", u.Name)
			u.PasswordHashes = []string{entry.PasswordHash}
		}
		if entry.Keys != nil {
			u.Keys = [][]byte{}
			for _, pattern := range *entry.Keys {
				u.Keys = append(u.Keys, []byte(pattern))
			}
		}
		if err := u.Right.UnmarshalText([]byte(entry.Right)); err != nil {
			p.add("user %q: %w", u.Name, err)
		} else if err := u.Validate(); err != nil {
			p.add("%w", err)
		}
		p.require(!slices.ContainsFunc(users, func(other access.User) bool { return other.Name == u.Name }), "user %q is listed twice", u.Name)
		users = append(users, u)
	}
	return users
}

func parseSize(p *problems, key, text string, fallback int64) int64 {
	if text == "" {
		return fallback
	}
	bytes, err := ParseBytes(text)
	p.check(key, err)
	p.require(err != nil || bytes >= MinMemoryBytes, "%s is %q, and must be at least %s", key, text, humanize.IBytes(MinMemoryBytes))
	return bytes
}

// ParseBytes reads a size such as "1500", "10MB" or "1.5 GiB".
func ParseBytes(text string) (int64, error) {
	bytes, err := humanize.ParseBytes(text)
	// The library skips commas, and so would read "1,5GiB" as 15.
	if err != nil || bytes > math.MaxInt64 || slices.Contains([]byte(text), ',') {
		return 0, fmt.Errorf("%q is not a size such as 512MiB or 1.5GB", text)
	}
	return int64(bytes), nil
}
