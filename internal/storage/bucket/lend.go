package bucket

import (
	"cmp"
	"fmt"
	"net/url"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Credentials are the keys to an S3 bucket. A folder has none.
type Credentials struct{ KeyID, Secret, Token string }

// A Lender lets another process reach a bucket as this one does, whatever its own environment has.
type Lender struct {
	// URL leaves nothing to the environment.
	URL  string
	keys *credentials.Credentials // nil for a folder
}

// NewLender takes a URL that Open does.
func NewLender(address string) (*Lender, error) {
	if _, err := Open(address); err != nil {
		return nil, err
	}
	u, _ := url.Parse(address) // as Open has
	if u.Scheme != "s3" {
		return &Lender{URL: address}, nil
	}
	query := withDefaults(u.Query())
	keys, err := keysFrom(query.Get("credentials"))
	query.Del("credentials")
	u.RawQuery = query.Encode()
	return &Lender{u.String(), keys}, err
}

// Credentials returns the present ones, for OpenWith.
func (l *Lender) Credentials() (Credentials, error) {
	if l.keys == nil {
		return Credentials{}, nil
	}
	keys, err := l.keys.GetWithContext(nil)
	return Credentials{keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken}, err
}

// OpenWith is Open for a Lender's URL. It uses none of this process's own keys.
func OpenWith(address string, c Credentials) (Bucket, error) {
	return openWatched(address, credentials.NewStaticV4(c.KeyID, c.Secret, c.Token))
}

// withDefaults completes an s3:// URL's options from the environment.
func withDefaults(query url.Values) url.Values {
	query.Set("endpoint", cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL")))
	query.Set("region", cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")))
	return query
}

func keysFrom(source string) (*credentials.Credentials, error) {
	switch source {
	case "", "env":
		return credentials.NewEnvAWS(), nil
	case "file":
		return credentials.NewFileAWSCredentials("", ""), nil
	case "role":
		return credentials.NewIAM(""), nil
	}
	return nil, fmt.Errorf("credentials is %q, and must be env, file or role", source)
}
