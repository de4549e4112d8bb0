package supply

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// partwayDir has the files of the downloads that a restart has cut short. Nothing records what they hold:
// a block is there if the bytes in its place have its hash. So no crash, and no rot, can make them wrong.
const partwayDir = "partway"

const (
	leftName   = "%x-%x-%s" // Folder, file, and the name that it had.
	sweepEvery = time.Minute
)

// partway is what the attempts to download one file have left.
type partway struct {
	stage       *content.Stage
	left        []string // In partwayDir.
	edit        edit
	wasObsolete bool
}

// KeepUnfinished takes the file of a download that the store is dropping. Failing only costs its bytes again.
func (s *Supply) KeepUnfinished(name content.Name, file string) {
	if info, err := s.disk.Lstat(file); err != nil || name.File == 0 || info.Size() < wire.BlockSize {
		return
	}
	if err := s.disk.Mkdir(partwayDir, 0o700); err == nil || errors.Is(err, fs.ErrExist) {
		_ = s.disk.Rename(file, path.Join(partwayDir, fmt.Sprintf(leftName, name.Folder, name.File, path.Base(file))))
	}
}

// RecallPartway runs once, at the start.
func (s *Supply) RecallPartway() {
	items, _ := s.disk.List(partwayDir) // What cannot be listed is fetched again.
	found := map[fileID]*partway{}
	for _, item := range items {
		var id fileID
		_, _ = fmt.Sscanf(item.Name, leftName, &id.folder, &id.file, new(string)) // No file awaits any other name.
		if found[id] == nil {
			found[id] = new(partway)
		}
		found[id].left = append(found[id].left, path.Join(partwayDir, item.Name))
	}
	for id, p := range found {
		s.keep(id, p)
	}
}

// awaits reports a file that is still to be downloaded.
func (s *Supply) awaits(e tree.File) bool {
	return !s.isUnwanted(e) && e.Folder.Member && e.Alive() && (e.IsComing() || !e.Saved.GetPartial()) && !entry.SameContent(e.LastWhole().GetContent(), e.Remote.Content)
}

func (s *Supply) isAwaited(id fileID) bool {
	f := tree.FolderWithID(s.core, id.folder)
	return f != nil && s.awaits(s.core.Get(f.Key(id.file)))
}

func (s *Supply) keep(id fileID, p *partway) {
	d := &s.downloads
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.partway[id] != nil || !s.isAwaited(id) {
		s.core.Afterwards(func() { s.drop(p) })
		return
	} else if d.partway == nil {
		d.partway = map[fileID]*partway{}
	}
	if d.partway[id] = p; !d.isSwept {
		d.isSwept = true
		s.core.Spawn(s.sweep)
	}
}

// sweep finds what no change of an entry tells of, such as a folder that has gone.
func (s *Supply) sweep() {
	for d, more := &s.downloads, true; more && clock.Sleep(s.core.Context(), sweepEvery); {
		s.core.Locked(func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			for id, p := range d.partway {
				if !s.isAwaited(id) {
					delete(d.partway, id)
					s.core.Afterwards(func() { s.drop(p) })
				}
			}
			more = len(d.partway) > 0
			d.isSwept = more
		})
	}
}

// DropPartway frees all that interrupted downloads have left. It needs no lock.
func (s *Supply) DropPartway() {
	s.downloads.mu.Lock()
	all := s.downloads.partway
	s.downloads.partway = nil
	s.downloads.mu.Unlock()
	for _, p := range all {
		s.drop(p)
	}
}

func (s *Supply) drop(p *partway) {
	if p.stage != nil {
		s.discardStage(p.stage)
	}
	for _, name := range p.left {
		_ = s.disk.Remove(name) // The next start finds it again.
	}
	p.stage, p.left = nil, nil
}

func (p *partway) leftBytes(state disk.FS) (bytes int64) {
	for _, name := range p.left {
		if info, err := state.Lstat(name); err == nil {
			bytes += min(info.Size(), disk.StatOf(info).Allocated)
		}
	}
	return bytes
}

// takeLeft frees a block's place as it passes, so that going on needs no room for a second copy.
func (p *partway) takeLeft(state disk.FS, want *wire.Content, hash wire.Hash) (found []byte) {
	if len(p.left) == 0 {
		return nil
	}
	for block := range wire.BlockCount(want.Size) {
		for i := 0; i < len(p.left) && found == nil && want.BlockHash(block) == hash; i++ {
			file, err := state.OpenFile(p.left[i], os.O_RDWR, 0)
			if err != nil {
				continue
			}
			data, at := make([]byte, want.BlockLength(block)), int64(block)*wire.BlockSize
			if n, _ := file.ReadAt(data, at); n == len(data) && wire.Sum(data) == hash {
				found = data
			}
			_, _ = file.PunchHole(at, wire.BlockSize), file.Close() // The whole file goes in the end.
		}
	}
	return found
}
