package keeper

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// each calls do for 0 to n-1, holding a slot for each call, and begins none after a failure.
func each(slots chan struct{}, n int, do func(int) error) (err error) {
	if slots == nil {
		for i := 0; i < n && err == nil; i++ {
			err = do(i)
		}
		return err
	}
	calls, going := errgroup.WithContext(context.Background())
	for i := 0; i < n && going.Err() == nil; i++ {
		slots <- struct{}{}
		calls.Go(func() error {
			defer func() { <-slots }()
			return do(i)
		})
	}
	return calls.Wait()
}
