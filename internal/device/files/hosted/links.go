package hosted

import (
	"context"
	"crypto/md5" //nolint:gosec // The form of a Mac's links is defined by it.
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"vouch/internal/device/vfs"
)

// Samba shows a symbolic link as what it leads to, so a client that deletes or copies a tree would walk on into that.
// It is therefore given only the links to a file of their own folder. Any other is a stand-in: the small file in which
// Macs, and Linux with mfsymlinks, keep a link on a share. A path through one is still followed, by the module.

const (
	standInSize = 1067
	maxHops     = 8
	// standInHandle, with a link's node, is an open stand-in.
	standInHandle vfs.Handle = 1 << 60
)

func standIn(target string) string {
	text := fmt.Sprintf("XSym\n%04d\n%x\n%s", len(target), md5.Sum([]byte(target)), target) //nolint:gosec // As above.
	if len(text) < standInSize {
		text += "\n" + strings.Repeat(" ", standInSize-len(text)-1)
	}
	return text
}

func isLink(attr vfs.Attr) bool { return attr.Mode.Type() == fs.ModeSymlink }

// standingIn is the core with those links as stand-ins.
type standingIn struct{ Core }

// shown returns a node as Samba is to see it. For a link that can change with any other name, so the kernel must keep asking.
func (c standingIn) shown(attr vfs.Attr, err error) (vfs.Attr, error) {
	if err != nil || !isLink(attr) {
		return attr, err
	}
	attr.PerProgram = true
	if target, _ := c.Readlink(attr.Node); !c.leadsToFile(attr.Node, target) {
		attr.Mode, attr.Size = 0o644, int64(len(standIn(target)))
	}
	return attr, nil
}

// leadsToFile reports a link that reaches one within its folder, and passes through no link on the way but at the end.
func (c standingIn) leadsToFile(link vfs.Node, target string) bool {
	way, _ := c.WayTo(link)
	var held []vfs.Node
	defer func() {
		for _, node := range held {
			c.Forget(node, 1)
		}
	}()
	at := []vfs.Attr{{Node: vfs.Root, Mode: fs.ModeDir}}
	walk := func(names []string) bool {
		for _, name := range names {
			switch here := at[len(at)-1]; {
			case !here.Mode.IsDir() || name == ".." && len(at) <= 2:
				return false
			case name == "..":
				at = at[:len(at)-1]
			case name != "" && name != ".":
				next, err := c.Lookup(here.Node, name)
				if err != nil {
					return false
				}
				at, held = append(at, next), append(held, next.Node)
			}
		}
		return true
	}
	if len(way) < 2 || !walk(way[:len(way)-1]) {
		return false
	}
	for range maxHops {
		if strings.HasPrefix(target, "/") || !walk(strings.Split(target, "/")) {
			break
		} else if end := at[len(at)-1]; isLink(end) {
			at = at[:len(at)-1]
			target, _ = c.Readlink(end.Node)
		} else {
			return end.Mode.IsRegular()
		}
	}
	return false
}

func (c standingIn) LookupFor(p vfs.Process, directory vfs.Node, name string, again bool) (vfs.Attr, bool, error) {
	attr, isWatched, err := c.Core.LookupFor(p, directory, name, again)
	attr, err = c.shown(attr, err)
	return attr, isWatched, err
}

func (c standingIn) ReadDir(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	var link vfs.Attr
	return readPausing(c.Core.ReadDir, directory, after, lookup, func(e vfs.DirEntry) bool {
		if isLink(e.Attr) {
			e.Attr.Mode, e.Attr.Size, e.Attr.PerProgram = link.Mode, link.Size, true
		}
		return add(e)
	}, func(e vfs.DirEntry) bool { return isLink(e.Attr) }, func(name string) bool {
		var err error
		if link, err = c.shown(c.Lookup(directory, name)); err == nil {
			c.Forget(link.Node, 1)
		}
		return err == nil
	})
}

func (c standingIn) GetAttr(node vfs.Node) (vfs.Attr, error) { return c.shown(c.Core.GetAttr(node)) }

func (c standingIn) SetAttr(ctx context.Context, p vfs.Process, node vfs.Node, change vfs.Change) (vfs.Attr, error) {
	if change.Size != nil || change.Mode != nil {
		if _, err := c.Readlink(node); err == nil {
			return vfs.Attr{}, syscall.EROFS
		}
	}
	return c.shown(c.Core.SetAttr(ctx, p, node, change))
}

func (c standingIn) OpenFile(p vfs.Process, node vfs.Node, flags int) (vfs.Handle, error) {
	if _, err := c.Readlink(node); err != nil {
		return c.Core.OpenFile(p, node, flags)
	} else if flags&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC) != 0 {
		return 0, syscall.EROFS
	}
	return standInHandle | vfs.Handle(node), nil
}

func (c standingIn) Read(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	if h&standInHandle == 0 {
		return c.Core.Read(ctx, h, data, offset)
	}
	target, err := c.Readlink(vfs.Node(h &^ standInHandle))
	text := standIn(target)
	return copy(data, text[min(offset, int64(len(text))):]), err
}

func (c standingIn) ReadPages(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	if h&standInHandle == 0 {
		return c.Core.ReadPages(ctx, h, data, offset)
	}
	return c.Read(ctx, h, data, offset)
}

func (c standingIn) Release(h vfs.Handle) {
	if h&standInHandle == 0 {
		c.Core.Release(h)
	}
}

// targetAt answers the module, which has met a file in the middle of a path.
func (f *FileSystem) targetAt(at place) (string, error) {
	attr, err := f.Lookup(at.directory, at.name)
	if err != nil {
		return "", err
	}
	defer f.Forget(attr.Node, 1)
	return f.Readlink(attr.Node)
}
