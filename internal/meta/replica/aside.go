package replica

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
)

// A server sets aside what it distrusts. It deletes that only once its peers have proved to have it all.

var errReadable = errors.New("taking back the database that could not be read, since it now can and no leader has replaced it")

// mend prepares the disk for the next run, and adds to the last one's failure what it did.
func (h *Host) mend(err error) error {
	h.replaced.Lock()
	defer h.replaced.Unlock()
	switch {
	case errors.Is(err, store.ErrDamaged), errors.Is(err, consensus.ErrGap):
		h.metrics.rebuilds.Inc()
		h.led.Store(false)
		return errors.Join(fmt.Errorf("rebuilding from peers: %w", err), h.disk.SetAside(err))
	case errors.Is(err, errReadable):
		return errors.Join(err, h.disk.TakeBack())
	case errors.Is(err, syscall.ENOSPC) && h.led.Load(): // The rebuild may need the room.
		return errors.Join(err, h.disk.DropReplaced())
	case errors.Is(err, syscall.ENOSPC):
		return errors.Join(err, h.disk.DropDamaged())
	}
	return err
}

// awaitReadable ends the run if the database that it replaces is needed, and reads again.
func (r *run) awaitReadable() {
	const pause = 2 * time.Second
	for clock.Sleep(r.ctx, pause) {
		if !r.led.Load() && r.disk.ReadsAgain(r.ctx) && !r.led.Load() {
			r.stop(errReadable)
		}
	}
}

func (r *run) dropReplaced() {
	r.replaced.Lock()
	defer r.replaced.Unlock()
	if err := r.disk.DropReplaced(); err != nil {
		r.cfg.Logger.Warn("cannot delete the damaged metadata store", "error", err)
	}
}

// keepGivenUp comes before an erasure. Unless the group has only moved away, its history here is one that it lacks.
// Groups that give theirs up together share a copy.
func (r *run) keepGivenUp(w groupWrite) error {
	if w.Record.GetRemovedBy() != nil || time.Since(r.copied) < time.Minute {
		return nil
	}
	dir, err := r.store.CopyAside()
	if err == nil {
		r.copied = time.Now()
		r.cfg.Logger.Warn("this server had commits that its group has gone on without, and keeps them aside", "group", w.group.id, "directory", dir)
	}
	return err
}
