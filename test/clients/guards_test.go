package clients

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/redis/access"
)

func TestSecuredNodeRefusesStrangers(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	node := cluster.Manifest().Nodes[0]
	trust := secure(t, node)
	must(t, cluster.Fault("kill", node.Name))
	must(t, cluster.Fault("start", node.Name))
	connect := func(user, password string, trust *tls.Config) *redis.Client {
		client := redis.NewClient(&redis.Options{Addr: node.Addr, Username: user, Password: password, TLSConfig: trust})
		t.Cleanup(func() { _ = client.Close() })
		return client
	}

	ctx, writer := t.Context(), connect("write", "write-secret", trust)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := writer.Set(ctx, "key", "kept", 0).Err()
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	reader := connect("read", "read-secret", trust)
	for name, attempt := range map[string]struct {
		client *redis.Client
		want   string
	}{
		"no password":    {connect("", "", trust), "NOAUTH"},
		"wrong password": {connect("write", "read-secret", trust), "WRONGPASS"},
		"read-only user": {reader, "NOPERM"},
		"no TLS":         {connect("write", "write-secret", nil), ""},
	} {
		if err := attempt.client.Del(ctx, "key").Err(); err == nil || !strings.HasPrefix(err.Error(), attempt.want) {
			t.Errorf("%s: got %v, want an error that starts with %q", name, err, attempt.want)
		}
	}
	if value, err := reader.Get(ctx, "key").Result(); value != "kept" {
		t.Errorf("got %q, %v", value, err)
	}
	if log, err := os.ReadFile(node.Log); err != nil || strings.Contains(string(log), "-secret") {
		t.Errorf("the log has a password, or cannot be read: %v", err)
	}
}

// secure adds TLS and two users to a node's file. It returns what a client needs
// to trust the node.
func secure(t *testing.T, node dev.ManifestNode) *tls.Config {
	donor := httptest.NewTLSServer(nil) // has a certificate for 127.0.0.1
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	must(t, err)
	path := filepath.Join(t.TempDir(), "node.pem")
	must(t, os.WriteFile(path, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	file, err := os.ReadFile(node.Config)
	must(t, err)
	file = fmt.Appendf(file, "\n[client_tls]\ncert_file = %q\nkey_file = %q\n", path, path)
	for _, right := range []string{"read", "write"} {
		hash, err := access.HashPassword(right + "-secret")
		must(t, err)
		file = fmt.Appendf(file, "[[user]]\nname = %q\nright = %q\npassword_hash = %q\n", right, right, hash)
	}
	must(t, os.WriteFile(node.Config, file, 0o600))

	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	return &tls.Config{RootCAs: roots}
}

func TestCrowdOfBadClientsLeavesOthersAlone(t *testing.T) {
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	node := devtest.Start(t, dev.Options{}).Manifest().Nodes[0]
	ctx, client := t.Context(), redis.NewClient(&redis.Options{Addr: node.Addr})
	t.Cleanup(func() { _ = client.Close() })
	shop := goRedis(t, node.Addr, false)

	// Each habit is kept by one connection in so many.
	habits := []struct {
		every int
		sends string
	}{
		{100, strings.Repeat("COMMAND DOCS\r\n", 10_000)}, // asks for 200 MB, and reads none
		{50, "*1\r\n$9223372036854775807\r\n"},
		{25, "*2\r\n$3\r\nGET\r\n$999999999\r\n"},
		{10, "\x16\x03\x01\"\xff\r\n"},
		{2, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$8000000\r\nand no more"},
		{1, ""},
	}
	crowd := int(min(10_000, files.Cur-200))
	for i := range crowd {
		c, err := net.Dial("tcp", node.Addr)
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		for _, habit := range habits {
			if i%habit.every == 0 {
				go func() { _, _ = io.WriteString(c, habit.sends) }()
				break
			}
		}
	}
	// The node's buffers fill to their limit of 512 MiB, and stay near it.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		info, err := client.InfoMap(ctx, "clients").Result()
		must(t, err)
		var buffered int
		if _, _ = fmt.Sscan(info["Clients"]["client_buffered_bytes"], &buffered); buffered > 500<<20 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the buffers never filled: %v", info)
		}
	}
	for i := range usersPerRound {
		must(t, shopAndCheck(ctx, shop, client, fmt.Sprintf("%s/u%d", node.Region, i), false))
	}

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	if err != nil {
		t.Log("this system does not tell the node's memory")
		return
	}
	var peakKiB int
	_, after, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(after, &peakKiB)
	must(t, err)
	if t.Logf("with %d such connections, the node peaked at %d MiB", crowd, peakKiB>>10); peakKiB > 3<<20 {
		t.Error("that is too much")
	}
}
