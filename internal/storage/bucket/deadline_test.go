package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A stuck bucket heeds no context, and takes a byte of an object every few seconds.
type stuck struct {
	Bucket
	released chan struct{}
}

func (s stuck) Get(context.Context, string) ([]byte, error) {
	<-s.released
	return nil, nil
}

func (s stuck) PutFrom(_ context.Context, _ string, content *io.SectionReader) error {
	for range content.Size() {
		time.Sleep(patience / 2)
		if _, err := content.Read(make([]byte, 1)); err != nil {
			return err
		}
	}
	return nil
}

func TestAReplyThatBreaksOffIsNoShortObject(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "100")
		w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		_, _ = w.Write([]byte("half"))
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_SESSION_TOKEN", "")
	b, err := Open("s3://backups/p?region=r&endpoint=" + server.URL)
	if err == nil {
		_, err = b.Get(t.Context(), "k")
	}
	if err == nil || errors.Is(err, io.ErrUnexpectedEOF) || !strings.Contains(err.Error(), "connection broke") {
		t.Errorf("it gives %v", err)
	}
}

func TestACallFailsOnceItStallsButNotForBeingSlow(t *testing.T) {
	for _, address := range []string{"file://" + filepath.ToSlash(t.TempDir()), "s3://b/p?endpoint=http://127.0.0.1:1"} {
		b, err := Open(address)
		w, ok := b.(watched)
		if !ok {
			t.Fatalf("%s has no deadlines (%v)", address, err)
		}
		synctest.Test(t, func(t *testing.T) {
			s := stuck{released: make(chan struct{})}
			defer close(s.released)
			w.inner, w.marker = s, ""
			if _, err := w.Get(t.Context(), "k"); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a read that stalls gives %v", err)
			}
			if err := w.Put(t.Context(), "k", make([]byte, 100)); err != nil {
				t.Errorf("a slow write gives %v", err)
			}
		})
	}
}
