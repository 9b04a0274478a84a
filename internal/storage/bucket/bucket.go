// Package bucket stores named objects in a folder, or in an S3 bucket.
//
// An object is written whole, and is durable once Put has returned. Names are paths with slashes.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

// ErrNotFound is wrapped by the error for reading an object that does not exist.
var ErrNotFound = fs.ErrNotExist

// A Bucket holds objects. Any goroutine may use it.
type Bucket interface {
	// Put creates or replaces an object. A reader finds the old content or the new, and never a mix.
	// It keeps nothing of the data once it has succeeded.
	Put(ctx context.Context, name string, data []byte) error
	// PutFrom is Put for content that is too large to keep in memory. It may read that more than once.
	PutFrom(ctx context.Context, name string, content *io.SectionReader) error
	// Get returns all of an object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange returns so many bytes from an offset. It fails if the object ends before them.
	GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error)
	// List returns, in order, what is directly in a folder and has a later name than after.
	// A folder's name ends in a slash, and the top one's is empty. Servers differ on which
	// folders come after a name, so give one only for a folder that has none.
	List(ctx context.Context, folder, after string) ([]Object, error)
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
}

// An Object is what List finds: an object or a folder.
type Object struct {
	// Name is relative to the folder that was listed.
	Name  string
	Bytes int64
}

// Open returns the bucket at a URL, and does no I/O. A URL is one of
//
//	file:///absolute/folder
//	s3://bucket/prefix?endpoint=https://host&region=name&credentials=env
//
// Each of its calls fails once it has stalled for half a minute, and while its folder lacks the file MarkerName.
func Open(address string) (Bucket, error) { return openWatched(address, nil) }

// openWatched takes the keys from where the URL says, unless it is given some.
func openWatched(address string, keys *credentials.Credentials) (Bucket, error) {
	b, err := open(address, keys)
	if err != nil {
		return nil, err
	}
	w := watched{inner: b, address: address}
	if folder, ok := b.(Folder); ok {
		w.marker = marker(folder.path(MarkerName))
	}
	return w, nil
}

func open(address string, keys *credentials.Credentials) (Bucket, error) {
	u, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, fmt.Errorf("not a URL such as file:///folder or s3://bucket/prefix: %w", errors.Unwrap(err))
	case u.User != nil:
		return nil, errors.New("a bucket's URL takes no user or password, as it is shown in logs")
	case u.Scheme == "s3":
		return openS3(u, keys)
	case u.Scheme != "file":
		return nil, fmt.Errorf("%q is not a URL such as file:///folder or s3://bucket/prefix", address)
	case u.Host != "" && u.Host != "localhost" || u.Path == "" || u.RawQuery != "" || u.Fragment != "":
		return nil, fmt.Errorf("%q is not file:// and then an absolute path, in which ? is written %%3F and # is %%23", address)
	}
	return Folder(u.Path), nil
}

// DeleteAll removes a folder with all that is in it.
func DeleteAll(ctx context.Context, b Bucket, folder string) error {
	objects, err := b.List(ctx, folder, "")
	if err != nil {
		return err
	}
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(16)
	for _, o := range objects {
		if name := folder + o.Name; name[len(name)-1] == '/' {
			deleting.Go(func() error { return DeleteAll(ctx, b, name) })
		} else {
			deleting.Go(func() error { return b.Delete(ctx, name) })
		}
	}
	return deleting.Wait()
}

func contentOf(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
