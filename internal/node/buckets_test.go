package node

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestANodeAsksWhetherItsBucketsKeepWhatItDeletes(t *testing.T) {
	type step struct {
		code int
		body string
		want status.Buckets
	}
	var current atomic.Pointer[step]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("versioning") {
			t.Errorf("it asks for %s", r.URL)
		}
		w.WriteHeader(current.Load().code)
		_, _ = io.WriteString(w, current.Load().body)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_SESSION_TOKEN", "")
	open := func(url string) bucket.Bucket {
		b, err := bucket.Open(url)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	p := &config.Process{HistoryBucket: open(buckettest.Folder(t)), Backup: &backup.Schedule{To: open("s3://backups/p?region=r&endpoint=" + server.URL)}}
	is := func(state string) string {
		return "<VersioningConfiguration><Status>" + state + "</Status></VersioningConfiguration>"
	}
	fails := func(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
	on, unknown := status.Buckets{Versioned: []string{"backup.to"}}, status.Buckets{MaybeVersioned: []string{"backup.to"}}
	var got status.Buckets
	for _, s := range []step{
		{code: http.StatusOK, body: "<VersioningConfiguration/>"},
		{http.StatusOK, is("Enabled"), on},
		{http.StatusNotFound, fails("NoSuchBucket"), on},
		{code: http.StatusOK, body: is("Suspended")},
		{http.StatusForbidden, fails("AccessDenied"), unknown},
		{code: http.StatusNotImplemented, body: fails("NotImplemented")},
	} {
		current.Store(&s)
		if got = askVersioning(t.Context(), p, got); !reflect.DeepEqual(got, s.want) {
			t.Errorf("after %s, it reports %+v", s.body, got)
		}
	}
}
