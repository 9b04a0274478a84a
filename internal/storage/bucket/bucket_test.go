package bucket_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestFolder(t *testing.T) {
	exercise(t, buckettest.FolderAt(t, filepath.Join(t.TempDir(), "two words")))
}

func TestS3(t *testing.T) {
	url := buckettest.S3(t)
	exercise(t, url)

	b, _ := bucket.Open(strings.Replace(url, "s3://", "s3://missing-", 1))
	_, read := b.Get(t.Context(), "absent")
	if _, listed := b.List(t.Context(), "", ""); read == nil || errors.Is(read, bucket.ErrNotFound) || listed == nil {
		t.Errorf("without the bucket, a read gives %v, and a listing %v", read, listed)
	}

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	b, _ = bucket.Open(url)
	if _, err := b.Get(t.Context(), "absent"); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("with a wrong key, a read gives %v", err)
	}
}

func exercise(t *testing.T, url string) {
	ctx := t.Context()
	b, err := bucket.Open(url)
	if err != nil {
		t.Fatal(err)
	}
	expectList := func(folder, after string, want ...bucket.Object) {
		t.Helper()
		if got, err := b.List(ctx, folder, after); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q after %q has %v (%v), not %v", folder, after, got, err, want)
		}
	}
	expectList("", "")
	for _, o := range [][2]string{{"a/1", "old"}, {"a/1", "first"}, {"a/2/x", "deep"}, {"a/2/y", "y"}, {"a/2-b", "b"}, {"a/3", ""}, {"ab", "beside"}} {
		if err := b.Put(ctx, o[0], []byte(o[1])); err != nil {
			t.Fatal(err)
		}
	}
	expectList("a/", "", bucket.Object{Name: "1", Bytes: 5}, bucket.Object{Name: "2-b", Bytes: 1}, bucket.Object{Name: "2/"}, bucket.Object{Name: "3"})
	expectList("a/2/", "x", bucket.Object{Name: "y", Bytes: 1})

	if data, err := b.Get(ctx, "a/1"); string(data) != "first" || err != nil {
		t.Errorf("an object is %q (%v)", data, err)
	}
	if data, err := b.GetRange(ctx, "a/1", 1, 3); string(data) != "irs" || err != nil {
		t.Errorf("a range is %q (%v)", data, err)
	}
	if _, err := b.GetRange(ctx, "a/1", 3, 3); err == nil {
		t.Error("a range beyond the end was read")
	}
	if _, err := b.Get(ctx, "a/4"); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("an absent object gives %v", err)
	}
	if err := errors.Join(b.Delete(ctx, "a/4"), bucket.DeleteAll(ctx, b, "a/")); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"a/1", "a/2/x", "a/2-b", "a/3"} {
		if _, err := b.Get(ctx, name); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("after its deletion, %s gives %v", name, err)
		}
	}
	if data, err := b.Get(ctx, "ab"); string(data) != "beside" || err != nil {
		t.Errorf("an object beside the deleted folder is %q (%v)", data, err)
	}
}

func TestBadURLsAreExplained(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "")
	for url, want := range map[string]string{
		"/backups":                    "is not a URL such as",
		"file://backups/today":        "absolute path",
		"file:///backups#2":           "%23",
		"gs://bucket":                 "is not a URL such as",
		"s3://bucket/prefix":          "needs its server",
		"s3://key:secret@bucket":      "no user or password",
		"s3://bucket?regoin=eu":       `not "regoin"`,
		"s3://b?endpoint=127.0.0.1":   "needs its server",
		"s3://?endpoint=http://[::1]": "needs a bucket",
	} {
		if _, err := bucket.Open(url); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", url, err)
		}
	}
}
