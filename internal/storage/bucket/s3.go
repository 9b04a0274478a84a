package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3Attempts keeps an outage from hiding in the library's retries, as callers have their own.
const s3Attempts = 4

type s3 struct {
	client         minio.Core
	bucket, prefix string
}

// openS3 guesses neither the server nor where the keys are, so it dials only what it was told to.
func openS3(u *url.URL, keys *credentials.Credentials) (Bucket, error) {
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the options of an s3:// URL: %w", err)
	}
	for option := range query {
		if !slices.Contains([]string{"endpoint", "region", "credentials"}, option) {
			return nil, fmt.Errorf("an s3:// URL takes endpoint, region and credentials, and not %q", option)
		}
	}
	endpoint, err := url.Parse(withDefaults(query).Get("endpoint"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("an s3:// URL needs its server, as in s3://bucket/prefix?endpoint=https://s3.us-east-1.amazonaws.com, or else in $AWS_ENDPOINT_URL")
	}
	if u.Host == "" {
		return nil, errors.New("an s3:// URL needs a bucket, as in s3://bucket/prefix")
	}
	options := &minio.Options{Secure: endpoint.Scheme == "https", Region: query.Get("region"), Creds: keys, MaxRetries: s3Attempts}
	if keys == nil {
		if options.Creds, err = keysFrom(query.Get("credentials")); err != nil {
			return nil, err
		}
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	options.Transport = s3Transport{transport}
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, err
	}
	return &s3{minio.Core{Client: client}, u.Host, strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}, nil
}

// An s3Transport reads each reply to its end, as the library repeats no request whose reply has begun. It also
// fails on a 404 that S3 has not given, such as a proxy's. The library would take that for a missing object.
type s3Transport struct{ http.RoundTripper }

// A wholeBody is that of a reply that has been read.
type wholeBody struct{ *bytes.Buffer }

func (wholeBody) Close() error { return nil }

func (t s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body wholeBody
	reply, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		body.Buffer = bytes.NewBuffer(make([]byte, 0, min(max(reply.ContentLength, 0), 64<<20)+bytes.MinRead))
		_, err = body.ReadFrom(progressReader{request.Context(), reply.Body})
		_ = reply.Body.Close()
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF): // which would say that the object is short
		return nil, errors.New("the connection broke before the reply had ended")
	case err != nil:
		return nil, err
	case reply.StatusCode == http.StatusNotFound && xml.Unmarshal(body.Bytes(), new(minio.ErrorResponse)) != nil:
		return nil, errors.New("the reply is a 404, but not that of an S3 server")
	}
	reply.Body = body
	return reply, nil
}

func (s *s3) explain(name string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = ErrNotFound
	case errors.Is(err, ErrNotFound): // some local file, such as that of the keys
		err = errors.New(err.Error())
	case code == minio.AccessDenied:
		err = fmt.Errorf("%w (by default the keys come from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)", err)
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, name, err)
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	return s.PutFrom(ctx, name, contentOf(data))
}

func (s *s3) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	// The server checks the MD5, which also buckets with object locks insist on.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, content, content.Size(), options)
	return s.explain(name, err)
}

func (s *s3) Get(ctx context.Context, name string) ([]byte, error) {
	return s.get(ctx, name, minio.GetObjectOptions{})
}

func (s *s3) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+bytes-1); err != nil {
		return nil, s.explain(name, err)
	}
	data, err := s.get(ctx, name, options)
	if err == nil && int64(len(data)) != bytes {
		return nil, s.explain(name, io.ErrUnexpectedEOF)
	}
	return data, err
}

func (s *s3) get(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	if err != nil {
		return nil, s.explain(name, err)
	}
	defer func() { _ = body.Close() }()
	if whole, ok := body.(wholeBody); ok {
		return whole.Bytes(), nil
	}
	data, err := io.ReadAll(body)
	return data, s.explain(name, err)
}

func (s *s3) List(ctx context.Context, folder, after string) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + folder}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for o := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if progressed(ctx); o.Err != nil {
			return nil, s.explain(folder, o.Err)
		} else if name := strings.TrimPrefix(o.Key, options.Prefix); name > after {
			objects = append(objects, Object{name, o.Size})
		}
	}
	slices.SortFunc(objects, compareNames) // folders come after each page's objects
	return objects, ctx.Err()              // a listing that is cancelled just ends
}

func compareNames(a, b Object) int { return strings.Compare(a.Name, b.Name) }

func (s *s3) Delete(ctx context.Context, name string) error {
	err := s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // as Google's answers, where Amazon's says nothing
		return nil
	}
	return s.explain(name, err)
}
