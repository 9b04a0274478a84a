package config

import (
	"crypto/rand"
	"crypto/tls"
	_ "embed" // the example
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// The names of generated files.
const (
	// FileName is the configuration in each node's and gateway's folder.
	FileName         = "homestead.toml"
	clusterFileName  = "topology.toml"
	tokenKeyFileName = "token.key"
)

var (
	authorityFiles = keyPair{"ca.pem", "ca-key.pem"}
	memberFiles    = keyPair{"cert.pem", "key.pem"}
)

// ExampleDescription is a description of a cluster to start from.
//
//go:embed example.toml
var ExampleDescription string

// NewClusterID draws the id of a new cluster.
func NewClusterID() string { return strings.ToLower(rand.Text()[:16]) }

// Generated names the nodes and gateways that Generate wrote folders for, and those
// whose certificates it revoked.
type Generated struct {
	Members, Removed []string
	// NewRegions and GoneRegions are those that the description has gained and lost since the last run.
	NewRegions, GoneRegions []string
	// Manifests are the files for Kubernetes, if the description asks for any.
	Manifests []string
	// LacksClusterPorts says that the nodes have none only because they had none before.
	LacksClusterPorts bool
	// Apart says that no node has kept its address, so these processes will not talk to any that run on the former files.
	Apart bool
	// Shards are those of the description, and LargestRegion has so many nodes.
	Shards, LargestRegion int
	// NewBackupKey says that one was drawn.
	NewBackupKey bool
}

// Generate turns a cluster's description into a self-contained folder for each
// node and gateway, under out. Run again on the same out, it keeps
// the cluster's identity, node ids, authority and token key.
func Generate(descriptionPath, out string) (*Generated, error) {
	var d description
	if err := readTOML(descriptionPath, &d); err != nil {
		return nil, err
	}
	base := folder(out)
	founded, before, err := readCluster(base.resolve(clusterFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	undecided := d.ClusterPorts == nil
	plan, err := d.plan(founded)
	if err != nil {
		return nil, inFile(descriptionPath, err)
	}
	sets, err := d.statefulSets()
	if err != nil {
		return nil, inFile(descriptionPath, err)
	}

	if err := os.MkdirAll(out, 0o700); err != nil {
		return nil, err
	}
	if founded == nil {
		if err := createSecrets(base, plan.cluster.ID); err != nil {
			return nil, err
		}
	}
	// Fresh secrets would cut regenerated members off from the running ones.
	authority, err := authorityFiles.load(base)
	if err == nil {
		_, err = readTokenKey(base.resolve(tokenKeyFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster's secrets: %w", err)
	}
	result := &Generated{LacksClusterPorts: undecided && !hasClusterPorts(plan.cluster)}
	if b := d.Backup.file(); b != nil && b.KeyFile != "" {
		if result.NewBackupKey, err = ensureBackupKey(base, b); err != nil {
			return nil, err
		}
	}
	result.Shards = plan.cluster.Shards
	for _, r := range d.Regions {
		result.LargestRegion = max(result.LargestRegion, len(r.Nodes))
	}
	result.Apart = founded != nil && !shareAnAddress(founded, plan.cluster)
	for _, p := range plan.processes {
		result.Members = append(result.Members, p.Name)
	}
	members := before.next(result.Members)
	result.Removed = before.without(members)
	if founded != nil {
		result.NewRegions, result.GoneRegions = regionChanges(founded, d.regionNames())
	}
	if err := writeCluster(base.resolve(clusterFileName), plan.cluster, members); err != nil {
		return nil, err
	}
	for _, p := range plan.processes {
		if err := p.write(base, &authority.Certificates[0], members.Edition); err != nil {
			return nil, err
		}
	}
	result.Manifests, err = plan.writeManifests(base, sets)
	return result, err
}

func shareAnAddress(a, b *topology.Cluster) bool {
	others := slices.Concat(b.Nodes, b.Newcomers)
	return slices.ContainsFunc(slices.Concat(a.Nodes, a.Newcomers), func(n topology.Node) bool {
		return n.PeerAddr != "" && slices.ContainsFunc(others, func(o topology.Node) bool { return o.ID == n.ID && o.PeerAddr == n.PeerAddr })
	})
}

func createSecrets(base folder, clusterID string) error {
	if _, err := os.Stat(base.resolve(authorityFiles.KeyFile)); err == nil {
		return fmt.Errorf("%s holds %s but no %s; restore that from a node's folder, taking the copy with the highest `edition`, or use an empty folder for a new cluster",
			base, authorityFiles.KeyFile, clusterFileName)
	} else if members, err := membersWith(base, clusterFileName); err != nil {
		return err
	} else if len(members) > 0 {
		return fmt.Errorf("%s is a member's folder, but %s has neither %s nor %s; put back the cluster's files, or use an empty folder for a new cluster",
			members[0], base, clusterFileName, authorityFiles.KeyFile)
	}
	if err := EnsureTokenKey(base.resolve(tokenKeyFileName)); err != nil {
		return err
	}
	return issue(base, authorityFiles, authorityCertificate(clusterID), nil)
}

// EnsureAuthority creates a cluster's authority in a folder, unless that has one, and returns its certificate's path.
func EnsureAuthority(dir, clusterID string) (caFile string, err error) {
	base := folder(dir)
	if _, err = authorityFiles.load(base); errors.Is(err, os.ErrNotExist) {
		err = issue(base, authorityFiles, authorityCertificate(clusterID), nil)
	}
	return base.resolve(authorityFiles.CertFile), err
}

// Secure has a member on loopback use TLS with clients and peers. Its certificate is put beside the authority that issues it.
func (f *File) Secure(dir, member string) error {
	base := folder(dir)
	own := keyPair{base.resolve(member + "-" + memberFiles.CertFile), base.resolve(member + "-" + memberFiles.KeyFile)}
	f.ClientTLS, f.PeerTLS = &clientTLS{keyPair: own}, &mutualTLS{own, base.resolve(authorityFiles.CertFile)}
	if _, err := own.load(base); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	authority, err := authorityFiles.load(base)
	if err != nil {
		return err
	}
	return issue(base, own, memberCertificate(member, "localhost", 0), &authority.Certificates[0])
}

// sharedFiles returns those of its files that are the same for every process.
func (p plannedProcess) sharedFiles() []string {
	shared := []string{clusterFileName, tokenKeyFileName}
	if b := p.file.Backup; b != nil && b.KeyFile != "" {
		shared = append(shared, b.KeyFile)
	}
	if p.file.PeerTLS != nil {
		shared = append(shared, authorityFiles.CertFile)
	}
	return shared
}

func (p plannedProcess) write(base folder, authority *tls.Certificate, issued edition) error {
	own := folder(base.resolve(p.Name))
	if err := os.MkdirAll(string(own), 0o700); err != nil {
		return err
	}
	if p.file.PeerTLS != nil {
		if err := issue(own, memberFiles, memberCertificate(p.Name, p.Host, issued, p.clientNames...), authority); err != nil {
			return err
		}
	}
	for _, name := range p.sharedFiles() {
		content, err := os.ReadFile(base.resolve(name))
		if err != nil {
			return err
		}
		if err := atomicfile.WriteDurably(own.resolve(name), content, 0o600); err != nil {
			return err
		}
	}
	if p.file.Dir != "" {
		if err := atomicfile.WriteDurably(own.resolve(dropInFileName), dropIn(p.file.Dir), 0o644); err != nil {
			return err
		}
	}
	return p.file.write(own.resolve(FileName), true)
}
