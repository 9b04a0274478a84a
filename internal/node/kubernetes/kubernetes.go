// Package kubernetes writes the manifests that run a region's nodes or gateways as a StatefulSet.
package kubernetes

import (
	"bytes"
	"cmp"
	_ "embed" // the template
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template"
)

// Settings are the table [kubernetes] of a cluster's description.
type Settings struct {
	Image        string `toml:"image"`
	Namespace    string `toml:"namespace"`
	CPU          string `toml:"cpu"`
	Memory       string `toml:"memory"`
	Storage      string `toml:"storage"`
	StorageClass string `toml:"storage_class"`
	// NotesStorage goes by the syncs that it must sustain, which some classes grant by size.
	NotesStorage string `toml:"notes_storage"`
}

// A Member is a node or a gateway, and so a pod.
type Member struct {
	Name, Host, Zone  string
	Port, ClusterPort int
}

// A Set is all of one region's nodes, or all its gateways.
type Set struct {
	Settings
	Region, Name string
	// Dir is where nodes have their folders. It is empty for gateways.
	Dir     string
	Members []Member
	// First is the lowest of their numbers.
	First int
}

var (
	podPattern      = regexp.MustCompile(`^([a-z](?:[a-z0-9-]{0,40}[a-z0-9])?)-(0|[1-9][0-9]{0,5})$`)
	labelPattern    = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	quantityPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?(m|[MGT]i?)?$`)
)

// NewSet checks that some members can be the pods of one StatefulSet.
func NewSet(settings Settings, region, dir string, members []Member) (*Set, error) {
	s := &Set{Settings: settings, Region: region, Dir: dir, Members: members}
	s.Namespace, s.CPU, s.Memory, s.Storage = cmp.Or(s.Namespace, "homestead"), cmp.Or(s.CPU, "2"), cmp.Or(s.Memory, "8Gi"), cmp.Or(s.Storage, "100Gi")
	s.NotesStorage = cmp.Or(s.NotesStorage, "200Gi")
	switch {
	case s.Image == "":
		return nil, errors.New("image is missing")
	case !labelPattern.MatchString(s.Namespace):
		return nil, fmt.Errorf("the namespace %q must be up to 63 lower-case letters, digits and -", s.Namespace)
	case !quantityPattern.MatchString(s.CPU) || !quantityPattern.MatchString(s.Memory) || !quantityPattern.MatchString(s.Storage) || !quantityPattern.MatchString(s.NotesStorage):
		return nil, errors.New(`cpu, memory, storage and notes_storage must be quantities such as "2", "500m" or "8Gi"`)
	}
	var numbers []int
	for _, m := range members {
		parts := podPattern.FindStringSubmatch(m.Name)
		if parts == nil || cmp.Or(s.Name, parts[1]) != parts[1] {
			return nil, fmt.Errorf("%q must be named as a pod is: a region's nodes share a lower-case prefix, as west-1 and west-2 do, and its gateways another", m.Name)
		}
		number, _ := strconv.Atoi(parts[2])
		s.Name, numbers = parts[1], append(numbers, number)
		if err := s.check(m); err != nil {
			return nil, err
		}
	}
	if s.First = slices.Min(numbers); slices.Max(numbers)-s.First >= len(numbers) {
		return nil, fmt.Errorf("the numbers after %s- have a gap, which a StatefulSet cannot", s.Name)
	}
	return s, nil
}

func (s *Set) check(m Member) error {
	switch service := "." + s.Name + "." + s.Namespace + ".svc"; {
	case !strings.HasPrefix(m.Host, m.Name+".") || strings.Contains(m.Host, ".svc") && !strings.Contains(m.Host, service):
		return fmt.Errorf("the host of %q must be its pod's name, such as %s%s.cluster.local", m.Name, m.Name, service)
	case m.Port != s.Members[0].Port || m.ClusterPort != s.Members[0].ClusterPort:
		return fmt.Errorf("%q must have the same ports as %q", m.Name, s.Members[0].Name)
	case s.Dir != "" && (m.Zone != "") != strings.Contains(s.StorageClass, "{zone}"):
		return fmt.Errorf(`%q: only its volume keeps a pod in its zone, so either give every node a zone and write a storage_class such as "ssd-{zone}", or do neither`, m.Name)
	}
	return nil
}

//go:embed set.yaml.tmpl
var templateText string

// Manifests returns the set's, given the files that its pods share. Each pod reads NAME.toml.
func (s *Set) Manifests(files map[string][]byte) ([]byte, error) {
	const maxSecretBytes = 1 << 20
	size := 0
	for _, content := range files {
		size += len(content)
	}
	if size > maxSecretBytes {
		return nil, fmt.Errorf("the files of %s take %d bytes, and a Secret holds %d", s.Name, size, maxSecretBytes)
	}
	return s.render("", files)
}

// Claims returns the manifests of the nodes' volumes, or nil if they have no zones, and the StatefulSet makes them.
// They are apart from the others, which are applied again and again, as a claim may have been enlarged since.
func (s *Set) Claims() ([]byte, error) {
	if s.Dir == "" || s.Members[0].Zone == "" {
		return nil, nil
	}
	return s.render("claims", nil)
}

func (s *Set) render(name string, files map[string][]byte) ([]byte, error) {
	functions := template.FuncMap{
		"plus": func(a, b int) int { return a + b },
		"quote": func(v any) (string, error) { // JSON is YAML, and has bytes in base64, as a Secret does
			text, err := json.Marshal(v)
			return string(text), err
		},
		"classOf": func(m Member) string { return strings.ReplaceAll(s.StorageClass, "{zone}", m.Zone) },
	}
	var out bytes.Buffer
	err := template.Must(template.New("").Funcs(functions).Parse(templateText)).ExecuteTemplate(&out, name, struct {
		*Set
		Port, ClusterPort int
		Files             map[string][]byte
		Volumes           map[string]string
	}{s, s.Members[0].Port, s.Members[0].ClusterPort, files, map[string]string{"data": s.Storage, "notes": s.NotesStorage}})
	return out.Bytes(), err
}
