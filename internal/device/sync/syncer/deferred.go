package syncer

import (
	"time"

	"vouch/internal/wire"
)

// deferredPause is long, because a commit is sent again with its content.
const deferredPause = 15 * time.Second

// unlessDeferred returns err, except that a deferral is the core's to wait out.
func unlessDeferred(source Source, folder uint64, err error) error {
	deferral := wire.DeferralIn(err)
	if deferral == nil {
		return err
	}
	source.Defer(folder, deferral)
	return nil
}
