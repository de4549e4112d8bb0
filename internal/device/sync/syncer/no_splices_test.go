package syncer

import (
	"context"
	"errors"

	"vouch/internal/wire"
)

func (*store) PutSplice(context.Context, *wire.PutSpliceRequest) error { return errors.ErrUnsupported }

func (*slowServers) PutSplice(context.Context, *wire.PutSpliceRequest) error {
	return errors.ErrUnsupported
}

func (*distant) PutSplice(context.Context, *wire.PutSpliceRequest) error {
	return errors.ErrUnsupported
}
