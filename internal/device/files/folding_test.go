package files_test

import (
	"context"
	"io/fs"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// foldingDisk ignores case and preserves it, as the disks of Windows and macOS do.
type foldingDisk struct{ disk.FS }

// spell returns a name as the disk has it, as far as it exists.
func (d foldingDisk) spell(name string) (spelt string) {
	spelt = "."
	for part := range strings.SplitSeq(name, "/") {
		items, _ := d.FS.ReadDir(spelt)
		for _, item := range items {
			if strings.EqualFold(item.Name(), part) {
				part = item.Name()
			}
		}
		spelt = path.Join(spelt, part)
	}
	return spelt
}

func (d foldingDisk) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	return d.FS.OpenFile(d.spell(name), flag, perm)
}
func (d foldingDisk) Mkdir(name string, perm fs.FileMode) error {
	return d.FS.Mkdir(d.spell(name), perm)
}
func (d foldingDisk) Symlink(target, name string) error          { return d.FS.Symlink(target, d.spell(name)) }
func (d foldingDisk) Readlink(name string) (string, error)       { return d.FS.Readlink(d.spell(name)) }
func (d foldingDisk) Link(from, to string) error                 { return d.FS.Link(d.spell(from), d.spell(to)) }
func (d foldingDisk) Rename(from, to string) error               { return d.FS.Rename(d.spell(from), d.spell(to)) }
func (d foldingDisk) Remove(name string) error                   { return d.FS.Remove(d.spell(name)) }
func (d foldingDisk) Lstat(name string) (fs.FileInfo, error)     { return d.FS.Lstat(d.spell(name)) }
func (d foldingDisk) ReadDir(name string) ([]fs.DirEntry, error) { return d.FS.ReadDir(d.spell(name)) }
func (d foldingDisk) SyncDir(name string) error                  { return d.FS.SyncDir(d.spell(name)) }

func TestField06OnADiskThatIgnoresCase(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.stop()
		b.wrap = func(fsys disk.FS) disk.FS { return foldingDisk{fsys} }
		b.comeBack()
		a.write("LOGO.psd", "logo")
		a.mkdir("ART")
		a.write("ART/f", "art")
		requireSame(a, b)
		for _, turn := range []struct {
			by     *member
			rename func(string) string
			from   func(string) string
		}{{a, strings.ToLower, strings.ToUpper}, {a, strings.ToUpper, strings.ToLower}, {b, strings.ToLower, strings.ToUpper}, {b, strings.ToUpper, strings.ToLower}} {
			turn.by.rename(turn.from("logo")+".psd", turn.rename("logo")+".psd")
			turn.by.rename(turn.from("art"), turn.rename("art"))
			want := tree{turn.rename("logo") + ".psd": "logo", turn.rename("art"): "/", turn.rename("art") + "/f": "art"}
			require.Equal(t, want, requireSame(a, b))
		}

		for _, doomed := range []string{"Cut", "cut"} {
			for _, name := range []string{"Cut", "cut"} {
				a.write(name+".mov", name)
				a.mkdir(name)
				a.write(name+"/take", name)
			}
			settle(a, b)
			revisions := len(s.revisions())
			_, err := b.Scrub(context.Background(), nil)
			require.NoError(t, err)
			require.Equal(t, a.tree(), b.tree())
			b.loseIndex()
			b.comeBack()
			time.Sleep(time.Minute)
			require.Equal(t, a.tree(), b.tree())
			require.Len(t, s.revisions(), revisions)
			require.Len(t, b.Status().Problems, 2, "only the clashes are pointed out")

			a.remove(doomed + ".mov")
			a.remove(doomed)
			require.Len(t, requireSame(a, b), 6)
			require.Empty(t, b.Status().Problems)
			survivor := map[string]string{"Cut": "cut", "cut": "Cut"}[doomed]
			require.Equal(t, survivor+survivor, b.read(survivor+".mov")+b.read(survivor+"/take"))
			a.remove(survivor + ".mov")
			a.remove(survivor)
			requireSame(a, b)
		}
	})
}
