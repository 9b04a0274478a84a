package bucket

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestOnlyAnS3ServersOwn404IsAMissingObject(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for body, missing := range map[string]bool{
		"": false, "<html>404 Not Found</html>": false,
		"<Error><Code>NoSuchBucket</Code></Error>": false, "<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) }))
		b, err := Open("s3://backups/p?region=r&endpoint=" + server.URL)
		if err == nil {
			_, err = b.Get(t.Context(), "k")
		}
		if server.Close(); err == nil || errors.Is(err, ErrNotFound) != missing {
			t.Errorf("%q gives %v", body, err)
		}
	}
}

func TestAMissingFileOfKeysIsNoMissingObject(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	keys := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keys)
	b, err := Open("s3://backups/p?region=r&credentials=file&endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	_, whole := b.Get(t.Context(), "k")
	_, ranged := b.GetRange(t.Context(), "k", 0, 1)
	for _, err := range []error{whole, ranged} {
		if err == nil || errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), keys) {
			t.Errorf("a read gives %v", err)
		}
	}
}

func TestAReplyThatBreaksOffIsAskedForAgain(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	const body = "<ListBucketResult><Contents><Key>p/k</Key></Contents></ListBucketResult>"
	whole := fmt.Sprintf("HTTP/1.1 200 OK\r\nConnection: close\r\nLast-Modified: Mon, 02 Jan 2006 15:04:05 GMT\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	for _, sent := range []int{len("HTTP/1.1 200 OK\r\n"), len(whole) - 30} {
		var breaks atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			reply := whole
			if breaks.Add(-1) >= 0 {
				reply = whole[:sent]
			}
			_, _ = io.WriteString(conn, reply)
			_ = conn.Close()
		}))
		defer server.Close()
		b, err := Open("s3://backups/p?region=r&endpoint=" + server.URL)
		if err != nil {
			t.Fatal(err)
		}
		breaks.Store(1)
		if data, err := b.Get(t.Context(), "k"); err != nil || string(data) != body {
			t.Errorf("after one break at byte %d, an object is %q, %v", sent, data, err)
		}
		breaks.Store(1)
		if found, err := b.List(t.Context(), "", ""); err != nil || len(found) != 1 {
			t.Errorf("after one break at byte %d, a listing is %v, %v", sent, found, err)
		}
		breaks.Store(100)
		if _, err := b.Get(t.Context(), "k"); err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("breaks at byte %d pass for a short object: %v", sent, err)
		}
	}
}

// Google Cloud Storage answers with NoSuchKey, where Amazon's S3 gives 204.
func TestDeletingAMissingObjectSucceeds(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for body, gone := range map[string]bool{
		"<html>404 Not Found</html>": false, "<Error><Code>NoSuchBucket</Code></Error>": false, "<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) }))
		b, err := Open("s3://backups/p?region=r&endpoint=" + server.URL)
		if err == nil {
			err = b.Delete(t.Context(), "k")
		}
		if server.Close(); (err == nil) != gone {
			t.Errorf("%q gives %v", body, err)
		}
	}
}
