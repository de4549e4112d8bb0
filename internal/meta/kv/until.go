package kv

import (
	"cmp"
	"context"
)

// Until returns a Reader that fails once ctx has ended, so that retries of a long read do not pile up.
func Until(ctx context.Context, r Reader) Reader { return until{r, ctx} }

type until struct {
	Reader
	ctx context.Context
}

func (u until) Get(key []byte) ([]byte, error) {
	if err := u.ctx.Err(); err != nil {
		return nil, err
	}
	return u.Reader.Get(key)
}

func (u until) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	err := u.Reader.Scan(lower, upper, func(key, value []byte) bool { return u.ctx.Err() == nil && visit(key, value) })
	return cmp.Or(err, u.ctx.Err())
}
