// Package buckettest has buckets for tests: in memory, in a folder, and in a real S3 server on loopback.
package buckettest

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/homestead-db/homestead/internal/lab/port"
)

const (
	serverVariable    = "SEAWEEDFS_SERVER"
	access, secret    = "homestead-test", "homestead-test-secret"
	bucket, region    = "backups", "us-east-1"
	identities        = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}%s]}`
	longestStart      = 2 * time.Minute
	startPollInterval = 200 * time.Millisecond
)

// S3 returns the URL of an empty bucket in a new SeaweedFS, and puts its keys in the
// environment. It skips the test unless $SEAWEEDFS_SERVER names the program weed.
func S3(t testing.TB) (url string) {
	url = start(t, "")
	t.Setenv("AWS_ACCESS_KEY_ID", access)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	return url
}

// OpenS3 is S3 for a test that runs beside others. Its server needs no keys.
func OpenS3(t testing.TB) (url string) {
	return start(t, `, {"name": "anonymous", "actions": ["Read", "List", "Write"]}`)
}

func start(t testing.TB, moreIdentities string) (url string) {
	program := os.Getenv(serverVariable)
	if program == "" {
		t.Skip("set " + serverVariable + " to SeaweedFS's program weed")
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	if err := os.WriteFile(config, fmt.Appendf(nil, identities, access, secret, moreIdentities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config=" + config, "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.raftHashicorp", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
	}
	ports := freePorts(t, 8)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	server := exec.CommandContext(t.Context(), program, args...)
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Wait(), log.Close() })

	endpoint := fmt.Sprintf("127.0.0.1:%d", ports[0])
	if err := makeBucket(t.Context(), endpoint); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS does not serve: %v\n%s", err, output)
	}
	return fmt.Sprintf("s3://%s/test?endpoint=http://%s&region=%s", bucket, endpoint, region)
}

// makeBucket returns once the server stores objects, and gives them back.
func makeBucket(ctx context.Context, endpoint string) error {
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(access, secret, ""), Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(longestStart); ; time.Sleep(startPollInterval) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // it may exist by now
		if _, err = client.PutObject(ctx, bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			err = readBack(ctx, client, "ready")
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func readBack(ctx context.Context, client *minio.Client, name string) error {
	object, err := client.GetObject(ctx, bucket, name, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer func() { _ = object.Close() }()
	_, err = io.ReadAll(object)
	return err
}

func freePorts(t testing.TB, n int) (ports []int) {
	for range n {
		ports = append(ports, int(port.ForTest(t).Port()))
	}
	return ports
}
