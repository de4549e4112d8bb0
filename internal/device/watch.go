package device

import (
	"context"
	"encoding/gob"
	"errors"
	"strings"
	"syscall"

	"vouch/internal/device/files/watch"
	"vouch/internal/device/front/socket"
)

// CallWatch lasts until its caller hangs up. Its output is a gob stream of []watch.Change,
// and the first, which is empty, says that no later change will be missed.
const CallWatch socket.Call[string, socket.None] = "watch"

func (d *Device) serveWatch(ctx context.Context, path string, stream *socket.Stream) (socket.None, error) {
	if folder, _, _ := strings.Cut(path, "/"); folder != "" {
		if _, err := d.locate(folder); err != nil && !errors.Is(err, syscall.EIO) {
			return false, err
		}
	}
	release, err := d.core.HoldNames(ctx, path) // A change in a directory that is not listed makes no line.
	defer release()
	if err != nil {
		return false, err
	}
	batches := gob.NewEncoder(stream)
	return false, d.follow(ctx, path, func(batch []watch.Change) error { return batches.Encode(batch) })
}

// follow is a hosted.Follow.
func (d *Device) follow(ctx context.Context, path string, each func([]watch.Change) error) error {
	queue := watch.NewQueue(path)
	defer d.core.Watch(queue)()
	var batch []watch.Change
	for {
		// The kernel may still show what a change replaced.
		err := d.settleMount(ctx)
		if err == nil {
			err = each(batch)
		}
		if err == nil {
			batch, err = queue.Next(ctx)
		}
		if err != nil {
			return err
		}
	}
}
