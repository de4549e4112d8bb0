package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minio-go/v7"
)

// Try refuses a bucket that does not behave as Bucket promises, or that would store what was damaged on its way.
func Try(ctx context.Context, b Bucket) error {
	dir := "trial-" + rand.Text()
	name, data := dir+"/object", []byte(rand.Text())
	defer func() { _ = b.Delete(ctx, name) }() // After a failure.
	if s, is := b.(*s3); is {
		if err := s.putAs(ctx, name, data, md5.Sum(nil)); err == nil {
			return errors.New("the store accepts an object whose MD5 is wrong")
		} else if minio.ToErrorResponse(err).Code != "BadDigest" {
			return s.failure("put", name, err)
		}
	}
	if err := b.Put(ctx, name, data); err != nil {
		return err
	}
	if listed, err := b.List(ctx, dir, "", 2); err != nil {
		return err
	} else if !slices.Equal(listed, []Object{{name, int64(len(data))}}) {
		return errors.New("the store does not list an object as soon as it has it")
	}
	if part, err := b.Get(ctx, name, 3, 5); err != nil {
		return err
	} else if !bytes.Equal(part, data[3:8]) {
		return errors.New("the store gives the wrong bytes for a range")
	}
	if err := b.Delete(ctx, name); err != nil {
		return err
	}
	if _, err := b.Get(ctx, name, 0, 1); err == nil {
		return errors.New("the store still serves an object that it has deleted")
	} else if !errors.Is(err, ErrAbsent) {
		return fmt.Errorf("the store does not say that an object is absent: %w", err)
	}
	return nil
}
