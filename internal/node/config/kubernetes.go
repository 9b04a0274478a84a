package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/homestead-db/homestead/internal/node/kubernetes"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// KubernetesExample is ExampleDescription with pods for hosts.
func KubernetesExample() string {
	text := strings.Replace(ExampleDescription, `"west-gateway"`, `"west-gateway-1"`, 1)
	text = regexp.MustCompile(`name = "([a-z-]+)(-\d)", host = [^}]*`).ReplaceAllString(text, `name = "$1$2", host = "$1$2.$1.homestead.svc.cluster.local." `)
	text = strings.Replace(text, "gateways =", `client_names = ["west-gateway-clients.homestead.svc"]`+"\ngateways =", 1)
	return strings.Replace(text, "[[region]]", `# See docs/operating/kubernetes.md.
[kubernetes]
image = "registry.example.com/homestead:1"
namespace = "homestead"
cpu = "2"
memory = "8Gi"
storage = "100Gi"

[[region]]`, 1)
}

// statefulSets returns none unless the description has [kubernetes].
func (d *description) statefulSets() (sets []*kubernetes.Set, _ error) {
	for _, region := range d.Regions {
		for i, members := range [][]member{region.Nodes, region.Gateways} {
			if d.Kubernetes == nil || len(members) == 0 {
				continue
			}
			dir := [...]string{cmp.Or(d.Dir, defaultDir), ""}[i]
			var pods []kubernetes.Member
			for _, m := range members {
				pod := kubernetes.Member{Name: m.Name, Host: m.Host, Zone: m.Zone, Port: cmp.Or(m.Port, defaultPort)}
				if dir != "" && *d.ClusterPorts {
					pod.ClusterPort = pod.Port + m.clusterPort()
				}
				pods = append(pods, pod)
			}
			set, err := kubernetes.NewSet(*d.Kubernetes, region.Name, dir, pods)
			if err != nil {
				return nil, fmt.Errorf("[kubernetes]: %w", err)
			} else if slices.ContainsFunc(sets, func(other *kubernetes.Set) bool { return other.Name == set.Name }) {
				return nil, fmt.Errorf("[kubernetes]: the prefix %s- must be only that of one region's nodes, or of its gateways", set.Name)
			}
			sets = append(sets, set)
		}
	}
	return sets, nil
}

// writeManifests follows the writing of the processes' folders. It returns a file for each region, and one more for each with zones.
func (p *plan) writeManifests(base folder, sets []*kubernetes.Set) (paths []string, _ error) {
	content := map[string][]byte{}
	add := func(name string, manifests []byte) {
		path := base.resolve(name)
		if content[path] == nil && manifests != nil {
			paths = append(paths, path)
		}
		content[path] = append(content[path], manifests...)
	}
	for _, set := range sets {
		files := map[string][]byte{}
		for _, process := range p.processes {
			if !slices.ContainsFunc(set.Members, func(m kubernetes.Member) bool { return m.Name == process.Name }) {
				continue
			} else if err := process.flatten(base, files); err != nil {
				return nil, err
			}
		}
		manifests, err := set.Manifests(files)
		if err != nil {
			return nil, err
		}
		claims, err := set.Claims()
		if err != nil {
			return nil, err
		}
		add(set.Region+".yaml", manifests)
		add(set.Region+".claims.yaml", claims)
	}
	for _, path := range paths {
		if err := atomicfile.WriteDurably(path, content[path], 0o600); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// flatten adds a process's files to those of a Secret, which has no folders.
func (p plannedProcess) flatten(base folder, files map[string][]byte) (err error) {
	f, sources := p.file, map[string]string{}
	f.Version, f.HTTPListen = formatVersion, p.listen(httpPort) // where the kubelet's probes can reach it
	for _, name := range p.sharedFiles() {
		sources[name] = name
	}
	rename := func(pair keyPair) keyPair {
		if pair != memberFiles {
			return pair
		}
		own := keyPair{p.Name + "-" + pair.CertFile, p.Name + "-" + pair.KeyFile}
		sources[own.CertFile], sources[own.KeyFile] = pair.CertFile, pair.KeyFile
		return own
	}
	f.ClientTLS, f.PeerTLS = &clientTLS{rename(f.ClientTLS.keyPair), f.ClientTLS.CAFile}, &mutualTLS{rename(f.PeerTLS.keyPair), f.PeerTLS.CAFile}
	for name, source := range sources {
		if files[name], err = os.ReadFile(filepath.Join(base.resolve(p.Name), source)); err != nil {
			return err
		}
	}
	files[p.Name+".toml"], err = toml.Marshal(f)
	return err
}
