package supply

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/store/content"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/wire"
)

// While a folder's index is rebuilt, a repair would overwrite bytes that have yet to be judged. Nothing here needs the core locked.

const rebuildPoll = 20 * time.Millisecond

// ErrRebuilding is the error of what must wait for that.
var ErrRebuilding = errors.New("the index is being rebuilt")

// SetRebuilding hears of each change to a folder.
func (s *Supply) SetRebuilding(folder uint64, is bool) {
	if is {
		s.rebuilding.Store(folder, true)
	} else {
		s.rebuilding.Delete(folder)
	}
}

func (s *Supply) isRebuilding(folder uint64) bool {
	_, is := s.rebuilding.Load(folder)
	return is
}

// fetchInRebuild returns neither a block nor an error if the servers may be asked.
func (s *Supply) fetchInRebuild(ctx context.Context, name content.Name, hash wire.Hash, size int) ([]byte, error) {
	if offset, filling := content.Filling(ctx); filling {
		return s.plainBlock(name.Path, offset, hash, size), nil
	}
	for start := time.Now(); mayFetch(ctx) && s.core.MayHearSoon(start) && clock.Sleep(ctx, rebuildPoll); {
		if !s.isRebuilding(name.Folder) {
			return nil, nil
		}
	}
	return nil, ErrRebuilding
}

// WithoutWaiting runs background work that may need a repair. That would wait for the
// rebuild, which may be waiting for the work, so it fails at once and is tried again.
func (s *Supply) WithoutWaiting(ctx context.Context, folder uint64, work func(context.Context) error) error {
	if !s.isRebuilding(folder) {
		return work(ctx)
	}
	err := work(WithoutFetch(ctx))
	if errors.Is(err, content.ErrNoFetch) { // The servers may have it.
		return fmt.Errorf("%w: %w", content.ErrUnavailable, ErrRebuilding)
	}
	return err
}

// plainBlock returns a block from a file under files/, or nil if that holds something else.
func (s *Supply) plainBlock(fullPath string, offset int64, hash wire.Hash, size int) []byte {
	name := path.Join(mirror.Dir, fullPath)
	if info, err := s.disk.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := s.disk.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, size)
	if n, _ := file.ReadAt(data, offset); n < size || wire.Sum(data) != hash {
		return nil
	}
	return data
}
