package bucket

import (
	"context"
	"errors"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// ErrVersioningHidden says that a bucket's keys lack the right to ask whether it has versioning.
var ErrVersioningHidden = errors.New("its keys lack the right s3:GetBucketVersioning")

// Versioned asks whether a bucket from Open keeps what is deleted or replaced. A folder does not.
func Versioned(ctx context.Context, b Bucket) (bool, error) {
	w, _ := b.(watched)
	s, remote := w.inner.(*s3)
	if !remote {
		return false, nil
	}
	return watch(ctx, w, "its versioning", func(ctx context.Context) (bool, error) {
		versioning, err := s.client.GetBucketVersioning(ctx, s.bucket)
		switch reply := minio.ToErrorResponse(err); {
		case reply.StatusCode == http.StatusNotImplemented: // so the server has no such thing
			return false, nil
		case reply.Code == minio.AccessDenied:
			return false, ErrVersioningHidden
		}
		return versioning.Enabled(), s.explain("", err)
	})
}
