package ignorefiles

import (
	"context"
	"time"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A device gives up reading a log that stands still or is very long, which its own queue may be the cause of. It outwaits an outage.
const (
	CatchUpPatience = 30 * time.Second
	longestCatchUp  = 10 * time.Minute
)

// Following is how a folder's log is being read. All but Fetch are called with the core locked.
type Following struct {
	Head                  uint64
	Device                string
	HasLearned, IsOffline func() bool
	Paged                 func() time.Time           // When a snapshot last got on.
	Behind                func(visit func(tree.Key)) // Visits the entries, of any folder, that do not show their last revisions.
	Fetch                 func(ctx context.Context, name content.Name, hash wire.Hash, size int) ([]byte, error)
}

// CatchUp returns once the rules as of a head are in force, or it has given up. The core is not locked.
func (b *Book) CatchUp(ctx context.Context, f *tree.Folder, log Following) {
	reading, cancel := context.WithTimeout(ctx, longestCatchUp)
	defer cancel()
	var seq uint64
	var paged time.Time
	for done := false; !done; {
		step, cancel := context.WithTimeout(reading, CatchUpPatience)
		err := b.core.Until(step, func() bool {
			// A rebuild waits for the queue, and takes nothing back from it.
			done = f.Rebuilding || log.HasLearned()
			learned := min(f.Cursor.GetSeq(), log.Head)
			moved := learned != seq || !log.Paged().Equal(paged)
			seq, paged = learned, log.Paged()
			return done || moved
		})
		if cancel(); err != nil {
			return
		}
	}
	if b.core.Until(ctx, func() bool { return f.Rebuilding || log.IsOffline() || !b.AreAwaited(f) }) == nil {
		b.heedUnshown(ctx, f, log)
	}
}

// heedUnshown applies to the queue those rules that can arrive only after it, since it changes their file or their directory.
func (b *Book) heedUnshown(ctx context.Context, f *tree.Folder, log Following) {
	ctx, cancel := context.WithTimeout(ctx, CatchUpPatience)
	defer cancel()
	var unshown []*wire.Revision
	b.core.Locked(func() {
		log.Behind(func(k tree.Key) {
			if k.Folder != f {
				return
			}
			if r := b.core.Peek(k).GetRemote(); IsFileAt(r.GetPlace()) && r.Content.GetSize() > 0 && r.Content.Size <= ignore.MaxBytes && r.Device != log.Device {
				unshown = append(unshown, r)
			}
		})
	})
	for _, r := range unshown {
		text, err := log.Fetch(ctx, content.Name{Folder: f.Id, File: r.File}, r.Content.BlockHash(0), int(r.Content.Size))
		if err == nil {
			b.core.Locked(func() { b.Heed(f.Key(r.Place.Directory), text) })
		}
	}
}
