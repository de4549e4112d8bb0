package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// requestTime lets eight of the largest objects share 2 Mbit/s.
	requestTime = 5 * time.Minute
	tries       = 3
	listPage    = 1000
)

type s3 struct {
	core           *minio.Core
	bucket, prefix string
}

// openS3 gives the library all that it would otherwise look for elsewhere: credentials, region and host.
func openS3(a Address, endpoint *url.URL, bucket, prefix string) (Bucket, error) {
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(a.AccessKey, a.SecretKey, ""), Secure: endpoint.Scheme == "https",
		Region: a.Region, BucketLookup: minio.BucketLookupPath, MaxRetries: tries,
	})
	if err != nil {
		return nil, err
	}
	core.SetS3EnableDualstack(false)
	if prefix != "" {
		prefix += "/"
	}
	return &s3{core, bucket, prefix}, nil
}

func (s *s3) failure(doing, name string, err error) error {
	if err == nil {
		return nil
	}
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		err = ErrAbsent
	case answer.Code != "":
		err = fmt.Errorf("the store answered %d %s: %w", answer.StatusCode, answer.Code, err)
	}
	return fmt.Errorf("%s %s: %w", doing, s3Scheme+path.Join(s.bucket, s.prefix, name), err)
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	return s.failure("put", name, s.putAs(ctx, name, data, md5.Sum(data)))
}

// putAs signs the MD5 in place of the content. It is the one checksum that every store verifies.
func (s *s3) putAs(ctx context.Context, name string, data []byte, sum [md5.Size]byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	_, err := s.core.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(sum[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (s *s3) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, info, header, err := s.core.GetObject(ctx, s.bucket, s.prefix+name, options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, s.failure("get", name, err)
	}
	defer body.Close()
	if header.Get("Content-Range") == "" { // Some stores answer a range that passes the end with the whole object.
		skipped, err := io.CopyN(io.Discard, body, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, s.failure("get", name, err)
		}
		info.Size -= skipped
	}
	if info.Size < 0 {
		return nil, s.failure("get", name, errors.New("the answer has no length"))
	}
	data := make([]byte, min(length, info.Size))
	_, err = io.ReadFull(body, data) // A broken connection must not pass for a short object.
	return data, s.failure("get", name, err)
}

func (s *s3) List(ctx context.Context, dir, after string, limit int) (objects []Object, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: s.prefix + dir + "/", Recursive: true, MaxKeys: min(limit, listPage)}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	for found := range s.core.ListObjectsIter(ctx, s.bucket, options) {
		if found.Err != nil {
			return nil, s.failure("list", dir, found.Err)
		} else if strings.HasSuffix(found.Key, "/") {
			continue
		}
		if objects = append(objects, Object{strings.TrimPrefix(found.Key, s.prefix), found.Size}); len(objects) == limit {
			break
		}
	}
	return objects, s.failure("list", dir, ctx.Err()) // The library ends in silence when time is up.
}

func (s *s3) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	if err := s.failure("delete", name, s.core.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})); !errors.Is(err, ErrAbsent) {
		return err
	}
	return nil
}
