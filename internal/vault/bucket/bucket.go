// Package bucket keeps named objects in an S3-compatible store or in a directory. It knows nothing of what they hold.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// ErrAbsent means that the store answered, and has no such object. An outage or a refusal is never that.
var ErrAbsent = errors.New("no such object")

// Bucket is safe for concurrent use. Names are slash-separated paths.
type Bucket interface {
	// Put returns once the object is durable. After a failure it may be absent, whole, or cut short.
	Put(ctx context.Context, name string, data []byte) error
	// Get reads a range, which is short or empty if the object ends first. length must be positive.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns up to limit objects beneath dir whose names follow after, in order. It has every Put that has returned.
	List(ctx context.Context, dir, after string, limit int) ([]Object, error)
	// Delete succeeds if the object is absent too.
	Delete(ctx context.Context, name string) error
}

// Object is one entry of a listing.
type Object struct {
	Name string
	Size int64
}

// Address says where a bucket is, and how to get in.
type Address struct {
	Place     string `toml:"place" comment:"s3://BUCKET/PREFIX, or a directory."`
	Endpoint  string `toml:"endpoint,omitempty"`
	Region    string `toml:"region,omitempty"`
	AccessKey string `toml:"access_key,omitempty"`
	SecretKey string `toml:"secret_key,omitempty"`
}

const s3Scheme = "s3://"

// IsS3 reports a place that is not a directory.
func IsS3(place string) bool { return strings.HasPrefix(place, s3Scheme) }

// Open checks an address. It reaches nothing yet.
func Open(a Address) (Bucket, error) {
	if !IsS3(a.Place) {
		if !filepath.IsAbs(a.Place) {
			return nil, fmt.Errorf("%q is neither s3://BUCKET/PREFIX nor a directory's absolute path", a.Place)
		} else if a != (Address{Place: a.Place}) {
			return nil, errors.New("a directory takes no endpoint, region or credentials")
		}
		return directory(a.Place), nil
	}
	name, prefix, _ := strings.Cut(strings.TrimRight(a.Place[len(s3Scheme):], "/"), "/")
	endpoint, err := url.Parse(a.Endpoint)
	switch {
	case s3utils.CheckValidBucketName(name) != nil:
		return nil, fmt.Errorf("%q is not a bucket's name", name)
	case prefix != "" && (prefix == "." || !fs.ValidPath(prefix)):
		return nil, fmt.Errorf("the prefix %q must be a plain path", prefix)
	case err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Hostname() == "" ||
		strings.TrimSuffix(a.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host:
		return nil, errors.New("an S3 store needs an endpoint, as https://HOST or https://HOST:PORT")
	case a.Region == "":
		return nil, errors.New("an S3 store needs a region")
	case a.AccessKey == "" || a.SecretKey == "":
		return nil, errors.New("an S3 store needs credentials")
	}
	return openS3(a, endpoint, name, prefix)
}
