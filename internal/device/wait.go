package device

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"

	"vouch/internal/device/local"
	"vouch/internal/device/report"
)

var errStopped = errors.New("those saves are on no server, and cannot leave until a person acts: see `vouch status`")

// WaitAt waits for the device that runs in state. With its error come the files whose saves wait for a person.
func WaitAt(ctx context.Context, state string) (stopped []report.Problem, _ error) {
	var listed bytes.Buffer
	_, err := CallWait.Do(ctx, state, false, local.Watcher{Output: &listed})
	if listed.Len() > 0 {
		err = errors.Join(err, gob.NewDecoder(&listed).Decode(&stopped))
	}
	return stopped, err
}

func (d *Device) waitOrStop(ctx context.Context, s *local.Stream) error {
	var stopped []report.Problem
	err := d.syncer.Wait(ctx, func(ctx context.Context) (err error) {
		stopped, err = d.core.WaitOrStop(ctx)
		return err
	})
	if len(stopped) > 0 {
		return errors.Join(errStopped, gob.NewEncoder(s).Encode(stopped))
	} else if err == nil {
		d.settleLocks(ctx)
	}
	return err
}
