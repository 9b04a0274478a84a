package config

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/homestead-db/homestead/internal/redis/access"
)

const testHash = "pbkdf2-sha256:1:short.SECRETSALT:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

var example = strings.ReplaceAll(ExampleDescription, "the output of: homestead hash-password", testHash)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func generate(t testing.TB, description, out string) error {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(path, []byte(description), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Generate(path, out)
	return err
}

func generated(t testing.TB, description string) string {
	t.Helper()
	out := t.TempDir()
	if err := generate(t, description, out); err != nil {
		t.Fatal(err)
	}
	return out
}

func load(out, name string) *Process { return must(Load(filepath.Join(out, name, FileName))) }

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
		t.Errorf("got error %v, want one with %q and no secret", err, want)
	}
}

func handshake(t *testing.T, client, server *tls.Config) error {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer func() { _ = listener.Close() }()
	dialled := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	defer func() { _ = dialled.Close() }()
	go func() { _ = dialled.Handshake() }()
	accepted := must(listener.Accept())
	defer func() { _ = accepted.Close() }()
	return accepted.(*tls.Conn).HandshakeContext(t.Context())
}

func TestGeneratedFilesLoad(t *testing.T) {
	out := generated(t, "memory = '1.5 GiB'\n"+example)
	node, gateway := load(out, "east-2"), load(out, "west-gateway")
	got := []any{
		node.Self.ID, node.Self.PeerAddr, node.ClientListen, node.HTTPListen, node.Dir, node.MemoryBytes, node.LogBytes,
		node.Cluster.Shards, node.Cluster.RTT[2][0], node.Users[1], gateway.IsGateway(), gateway.Self.ClientAddr, gateway.PeerListen,
	}
	want := []any{
		node.Cluster.Nodes[4].ID, "east-2.example.com:7101", ":7100", "127.0.0.1:7102", "/var/lib/homestead/east-2", int64(3 << 29), int64(2 << 30),
		12, 130 * time.Millisecond, access.User{Name: "operator", PasswordHashes: []string{testHash}, Right: access.Admin}, true, "west-gateway.example.com:7100", "",
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}

	if err := handshake(t, gateway.PeerTLS, node.PeerTLS); err != nil {
		t.Error("a peer was refused:", err)
	}
	client := &tls.Config{RootCAs: must(ReadAuthorities(filepath.Join(out, "ca.pem"))), ServerName: "east-2.example.com"}
	if err := handshake(t, client, node.ClientTLS); err != nil {
		t.Error("a client was refused:", err)
	}
	stranger := gateway.PeerTLS.Clone()
	for _, stranger.Certificates = range [][]tls.Certificate{nil, load(generated(t, example), "eu-1").PeerTLS.Certificates} {
		if handshake(t, stranger, node.PeerTLS) == nil {
			t.Error("a peer without the cluster's certificate was accepted")
		}
	}
	for _, secret := range []string{"ca-key.pem", "token.key", "eu-1/key.pem", "eu-1/token.key", "eu-1/" + FileName} {
		if mode := must(os.Stat(filepath.Join(out, secret))).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", secret, mode)
		}
	}
}

func TestGeneratingAgainKeepsIdentities(t *testing.T) {
	out := generated(t, example)
	before := load(out, "eu-1")
	parts := strings.SplitN(example, "[[region]]", 3)
	if err := generate(t, "[[region]]"+parts[2]+"[[region]]"+parts[1], out); err != nil {
		t.Fatal(err)
	}
	after := load(out, "west-1")
	if !reflect.DeepEqual(before.Cluster, after.Cluster) || !bytes.Equal(before.TokenKey, after.TokenKey) {
		t.Errorf("reordering the regions changed %+v to %+v", before.Cluster, after.Cluster)
	}
	if err := handshake(t, before.PeerTLS, after.PeerTLS); err != nil {
		t.Error("old and new certificates do not mix:", err)
	}
	wantError(t, generate(t, "shards = 5\n"+example, out), "founded with 12 shards")
	wantError(t, generate(t, strings.ReplaceAll(example, "us-east", "asia"), out), "a region cannot be renamed")
	if err := generate(t, strings.Replace(example, `"eu-3"`, `"eu-4"`, 1), out); err != nil {
		t.Fatal(err)
	}
	if newcomer := load(out, "eu-4"); newcomer.Self.ID <= 9 || len(newcomer.Cluster.Nodes) != 9 || newcomer.Cluster.Nodes[8].Name != "eu-3" {
		t.Errorf("replacing a node reused an id or changed the founders: %+v", newcomer.Cluster)
	}
	if err := os.Remove(filepath.Join(out, "ca.pem")); err != nil {
		t.Fatal(err)
	}
	wantError(t, generate(t, example, out), "ca.pem")
}

func TestReplacingANodeKeepsTheFounders(t *testing.T) {
	out := generated(t, example)
	before := load(out, "eu-1").Cluster
	lastFounder, taken := before.Nodes[8].ID, before.Nodes[8].ID
	for _, name := range []string{"eu-4", "eu-5"} { // each on the host of the one before
		if err := generate(t, strings.Replace(example, `"eu-3"`, `"`+name+`"`, 1), out); err != nil {
			t.Fatal(err)
		}
		after := load(out, name)
		if after.Self.ID <= lastFounder || after.Self.ID == taken || !reflect.DeepEqual(after.Cluster.Founders(2), before.Founders(2)) {
			t.Errorf("%s is %+v, in %+v", name, after.Self, after.Cluster)
		}
		taken = after.Self.ID
	}
}

func TestDescriptionsAsEditorsSaveThem(t *testing.T) {
	windows := strings.ReplaceAll(example, "\n", "\r\n")
	for _, text := range []string{
		"\ufeff" + windows,
		must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)),
	} {
		if nodes := load(generated(t, text), "eu-1").Cluster.Nodes; len(nodes) != 9 {
			t.Errorf("got nodes %v", nodes)
		}
	}
}

func TestBadDescriptions(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"# A", "shard = 4 #", `line 1: unknown key "shard"`},
		{"# A", "shards = -1 #", "shards must be from 1"},
		{"# A", "shards = 'many' #", "line 1, column 10"},
		{"# A", "tls = false #", "only if every host is a loopback address"},
		{"# A", "memory = 8 #", "column 10: the value must be of type string, not integer"},
		{"# A", "memory = '1,5GiB' #", "not a size"},
		{"# A", "memory = '512' #", "at least 16 MiB"},
		{"# A", "dir = 'data' #", "absolute"},
		{"password_hash", "password", `unknown key "user.password"`},
		{testHash, "SECRET", "password hash is not"},
		{testHash + `"`, "SECRET", "line 37"},
		{`"write"`, `"root"`, "not one of read"},
		{`"shop"`, `"operator"`, "listed twice"},
		{"rtt_ms = { eu-west = 70 }", "", `between "us-east" and "eu-west" is missing`},
		{"eu-west = 70", "eu-west = 70, us-west = 61", "differs by direction"},
		{"eu-west = 70", "eu-west = nan", "must be from 0"},
		{"eu-west = 70", "mars = 70", `"mars", which is not a region`},
		{`{ name = "eu-3", host = "eu-3.example.com" },`, "", "needs at least 3"},
		{`"eu-3"`, `"../eu-3"`, "letters, digits"},
		{`"west-gateway"`, `"eu-3"`, "used twice"},
		{`"eu-3.example.com"`, `"eu-2.example.com"`, "used twice"},
		{`"eu-3.example.com"`, `"eu-2.example.com", port = 7102`, "three ports"},
		{`"eu-3.example.com"`, `"eu-3.example.com:7100"`, "not a host name"},
		{`"eu-3.example.com"`, `"0.0.0.0"`, "not a host name"},
	} {
		out := filepath.Join(t.TempDir(), "out")
		wantError(t, generate(t, strings.Replace(example, c.old, c.new, 1), out), c.want)
		if _, err := os.Stat(out); err == nil {
			t.Errorf("%s: files were written", c.want)
		}
	}
}

func TestBadProcessFiles(t *testing.T) {
	path := filepath.Join(generated(t, example), "eu-1", FileName)
	foreignAuthority := filepath.Join(generated(t, example), "ca.pem")
	for _, c := range []struct {
		change func(*File)
		want   string
	}{
		{func(f *File) { f.Users = nil }, `client_listen ":7100" reaches beyond loopback`},
		{func(f *File) { f.ClientTLS = nil }, "beyond loopback"},
		{func(f *File) { f.PeerTLS, f.ClientListen = nil, "localhost:1" }, "peer_listen"},
		{func(f *File) { f.Users, f.HTTPListen = nil, "[::]:1" }, "http_listen"},
		{func(f *File) { f.ClientListen = "7100" }, "not a host:port"},
		{func(f *File) { f.Node = "eu-9" }, `no node "eu-9"`},
		{func(f *File) { f.Node = "" }, "either node or"},
		{func(f *File) { f.Dir = "" }, "dir is missing"},
		{func(f *File) { f.TokenKeyFile = "key.pem" }, "64 hexadecimal digits"},
		{func(f *File) { f.PeerTLS.CAFile = foreignAuthority }, "peers would refuse"},
	} {
		var f File
		if err := readTOML(path, &f); err != nil {
			t.Fatal(err)
		}
		c.change(&f)
		if err := f.Write(path + ".changed"); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path + ".changed")
		wantError(t, err, c.want)
	}
}

func FuzzDecode(f *testing.F) {
	out := generated(f, example)
	cluster := load(out, "eu-1").Cluster
	f.Add([]byte(example))
	for _, name := range []string{clusterFileName, "eu-1/" + FileName, "west-gateway/" + FileName} {
		f.Add(must(os.ReadFile(filepath.Join(out, name))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if d := new(description); decodeTOML(data, d) == nil {
			_, _ = d.plan(cluster)
			if plan, err := d.plan(nil); err == nil && CheckCluster(plan.cluster) != nil {
				t.Error("planned a cluster that its nodes would refuse")
			}
		}
		if c := new(clusterFile); decodeTOML(data, c) == nil {
			_, _ = c.cluster()
		}
		if file := new(File); decodeTOML(data, file) == nil {
			if p, err := file.settings(cluster); err == nil && len(p.Users) == 0 && !isLoopback(must(splitAddress(p.ClientListen))) {
				t.Errorf("would listen on %s without users", p.ClientListen)
			}
		}
	})
}
