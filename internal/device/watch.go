package device

import (
	"context"
	"encoding/gob"
	"errors"
	"strings"
	"syscall"

	"vouch/internal/device/local"
	"vouch/internal/device/watch"
)

// CallWatch lasts until its caller hangs up. Its output is a gob stream of []watch.Change,
// and the first, which is empty, says that no later change will be missed.
const CallWatch local.Call[string, local.None] = "watch"

func (d *Device) serveWatch(ctx context.Context, path string, stream *local.Stream) (local.None, error) {
	if folder, _, _ := strings.Cut(path, "/"); folder != "" {
		if _, err := d.locate(folder); err != nil && !errors.Is(err, syscall.EIO) {
			return false, err
		}
	}
	queue, batches := watch.NewQueue(path), gob.NewEncoder(stream)
	defer d.core.Watch(queue)()
	var batch []watch.Change
	for {
		// The kernel may still show what a change replaced.
		err := d.settleMount(ctx)
		if err == nil {
			err = batches.Encode(batch)
		}
		if err == nil {
			batch, err = queue.Next(ctx)
		}
		if err != nil {
			return false, err
		}
	}
}
