package agent

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"vouch/test/independent/record"
)

// rearrange makes one random change to a tree that every device rearranges at
// once. Its files have names of their own, are edited only by their maker and are never
// deleted, so each must end up somewhere, once, with every edit. A change may fail because
// another device's got there first.
func (d *device) rearrange(ctx context.Context, dice *rand.Rand) {
	d.using(record.LeafPrefix, func() {
		dirs, leaves := []string{newDirectory(dice, "")}, []string{}
		_ = fs.WalkDir(os.DirFS(d.folder()), ".", func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil || name == ".":
			case entry.IsDir():
				dirs = append(dirs, name)
			case record.IsLeaf(name):
				leaves = append(leaves, name)
			}
			return nil
		})
		at := func(name string) string { return filepath.Join(d.folder(), name) }
		switch roll := dice.IntN(12); {
		case roll < 2 && len(dirs) < 20:
			_ = os.Mkdir(at(newDirectory(dice, pick(dice, "", pick(dice, dirs...)))), 0o755)
		case roll < 3:
			_ = unix.Rmdir(at(pick(dice, dirs...)))
		case roll < 6:
			Move(at(pick(dice, dirs...)), at(newDirectory(dice, pick(dice, "", pick(dice, dirs...)))))
		case roll < 8 && len(leaves) > 0:
			leaf := pick(dice, leaves...)
			// The agent is the parent of every killed writer, so a file that it moved itself would rightly be marked as their marker.
			if err := system("/proc/self/exe", "move", at(leaf), at(filepath.Join(pick(dice, dirs...), filepath.Base(leaf)))); err != nil {
				panic(err)
			}
		case roll < 10 && len(leaves) > 0:
			if own := slices.DeleteFunc(leaves, func(leaf string) bool {
				return !strings.Contains(leaf, d.node.Name) || strings.Contains(leaf, "conflict")
			}); len(own) > 0 {
				job, leaf := d.newJob(dice), pick(dice, own...)
				job.Dir, job.Path, job.Pattern = at(filepath.Dir(leaf)), filepath.Base(leaf), pick(dice, record.InPlace, record.Append, record.Mapped)
				if save, err := d.once(job); err != nil {
					d.release(ctx, dice, save)
				}
			}
		default:
			d.unpack(ctx, dice, at(pick(dice, dirs...)), record.LeafPrefix, pick(dice, 1, 1, 1, 1, 1, 1, 1, 16))
		}
	})
}

// Move renames a file or a directory, unless another device's change is in the way.
func Move(from, to string) {
	_ = unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

// unpack has one program write new files as fast as it can.
func (d *device) unpack(ctx context.Context, dice *rand.Rand, dir, prefix string, files int) {
	p := d.launch()
	defer p.quit()
	for range files {
		job := d.newJob(dice)
		job.Dir, job.Path, job.Pattern = dir, d.newName(prefix), record.Overwrite
		job.Dawdle = 0
		if save, err := p.do(job); err != nil {
			d.release(ctx, dice, save)
			return
		}
	}
}

// newDirectory draws from few names, so that devices collide.
func newDirectory(dice *rand.Rand, parent string) string {
	return filepath.Join(parent, fmt.Sprint(record.DirectoryPrefix, "-", dice.IntN(6)))
}
