package files_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"syscall"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/wire"
)

// as returns the member as one long-lived process sees it.
func (m *member) as(p files.Process) *member {
	m.servers.editors.Store(p, true)
	return &member{Core: m.Core, t: m.t, servers: m.servers, name: m.name, process: p}
}

// child returns the member as a new process that this one has started sees it.
func (m *member) child() *member {
	child := newEditor()
	parents.Store(child, m.process)
	return m.as(child)
}

func (m *member) pid() files.Process {
	if m.process != 0 {
		return m.process
	}
	return newProcess()
}

// in calls do with the node of a path's directory, and the last name.
func (m *member) in(name string, do func(directory files.Node, base string) error) error {
	directory, err := m.Resolve(path.Join("shared", path.Dir(name)))
	if err != nil {
		return err
	}
	defer m.Forget(directory.Node, 1)
	return do(directory.Node, path.Base(name))
}

// openFile is an application's descriptor.
type openFile struct {
	m       *member
	node    files.Node
	handle  files.Handle
	process files.Process
	offset  int64
}

// tryOpen looks the name up once more after ESTALE, as the kernel does.
func (m *member) tryOpen(name string, flags int) (*openFile, error) {
	p := m.pid()
	f, err := m.openOnce(p, name, flags)
	if errors.Is(err, syscall.ESTALE) {
		_ = m.in(name, func(directory files.Node, base string) error {
			attr, _, err := m.LookupFor(p, directory, base, false)
			return m.forgetting(attr, err)
		})
		return m.openOnce(p, name, flags)
	}
	return f, err
}

func (m *member) openOnce(p files.Process, name string, flags int) (*openFile, error) {
	f := &openFile{m: m, process: p}
	var attr files.Attr
	var err error
	if flags&os.O_CREATE != 0 {
		err = m.in(name, func(directory files.Node, base string) (err error) {
			attr, f.handle, err = m.Create(f.process, directory, base, flags, 0o644)
			return err
		})
	} else if attr, err = m.Resolve(path.Join("shared", name)); err == nil {
		if f.handle, err = m.OpenFile(f.process, attr.Node, flags); err != nil {
			m.Forget(attr.Node, 1)
		}
	}
	if f.node = attr.Node; flags&os.O_APPEND != 0 {
		f.offset = attr.Size
	}
	return f, err
}

func (m *member) open(name string, flags int) *openFile {
	m.t.Helper()
	f, err := m.tryOpen(name, flags)
	require.NoError(m.t, err, "open %s", name)
	return f
}

func (f *openFile) write(text string) *openFile {
	f.m.t.Helper()
	require.NoError(f.m.t, f.m.Write(context.Background(), f.process, f.handle, []byte(text), f.offset))
	f.offset += int64(len(text))
	return f
}

func (f *openFile) seek(offset int64) *openFile {
	f.offset = offset
	return f
}

func (f *openFile) sync() *openFile {
	f.m.t.Helper()
	require.NoError(f.m.t, f.m.Sync(f.handle))
	return f
}

func (f *openFile) glance() *openFile {
	f.m.t.Helper()
	_, err := f.m.Read(context.Background(), f.handle, make([]byte, 2), 0)
	require.NoError(f.m.t, err)
	return f
}

func (f *openFile) readAll() (string, error) {
	attr, err := f.m.GetAttr(f.node)
	if err != nil {
		return "", err
	}
	data := make([]byte, attr.Size+1)
	n, err := f.m.Read(context.Background(), f.handle, data, 0)
	return string(data[:n]), err
}

func (f *openFile) end(closer files.Closer) {
	f.m.t.Helper()
	require.NoError(f.m.t, f.m.Flush(f.handle, closer))
	f.m.Release(f.handle)
	f.m.Forget(f.node, 1)
}

func (f *openFile) close() { f.end(files.Closer{Process: f.process}) }
func (f *openFile) die() {
	f.end(files.Closer{Process: f.process, Status: finished.KilledBy(finished.Kill)})
}

const overwrite = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

func (m *member) write(name, text string) {
	m.t.Helper()
	f := m.open(name, overwrite)
	if text != "" {
		f.write(text)
	}
	f.close()
}

// replace saves by way of a temporary file.
func (m *member) replace(name, text string) {
	m.t.Helper()
	m.write(name+".tmp", text)
	m.rename(name+".tmp", name)
}

func (m *member) tryRead(name string) (string, error) {
	f, err := m.tryOpen(name, os.O_RDONLY)
	if err != nil {
		return "", err
	}
	defer f.close()
	return f.readAll()
}

func (m *member) read(name string) string {
	m.t.Helper()
	text, err := m.tryRead(name)
	require.NoError(m.t, err, "%s: read %s", m.name, name)
	return text
}

func (m *member) tryRename(from, to string, mode files.RenameMode) error {
	return m.in(from, func(fromDirectory files.Node, fromName string) error {
		return m.in(to, func(toDirectory files.Node, toName string) error {
			return m.Rename(m.pid(), fromDirectory, fromName, toDirectory, toName, mode)
		})
	})
}

func (m *member) rename(from, to string) {
	m.t.Helper()
	require.NoError(m.t, m.tryRename(from, to, files.Replace))
}

func (m *member) forgetting(attr files.Attr, err error) error {
	if err == nil {
		m.Forget(attr.Node, 1)
	}
	return err
}

func (m *member) tryMkdir(name string) error {
	return m.in(name, func(directory files.Node, base string) error { return m.forgetting(m.Mkdir(directory, base, 0o755)) })
}

func (m *member) mkdir(name string) {
	m.t.Helper()
	require.NoError(m.t, m.tryMkdir(name))
}

func (m *member) trySymlink(target, name string) error {
	return m.in(name, func(directory files.Node, base string) error { return m.forgetting(m.Symlink(directory, base, target)) })
}

func (m *member) tryLink(existing, name string) error {
	attr, err := m.Resolve("shared/" + existing)
	if err != nil {
		return err
	}
	defer m.Forget(attr.Node, 1)
	return m.in(name, func(directory files.Node, base string) error {
		return m.forgetting(m.Link(m.pid(), attr.Node, directory, base))
	})
}

func (m *member) stat(name string) (files.Attr, error) {
	attr, err := m.Resolve("shared/" + name)
	return attr, m.forgetting(attr, err)
}

func (m *member) setAttr(name string, change files.Change) error {
	attr, err := m.Resolve("shared/" + name)
	if err == nil {
		defer m.Forget(attr.Node, 1)
		_, err = m.SetAttr(context.Background(), m.pid(), attr.Node, change)
	}
	return err
}

func (m *member) list(name string) (entries []files.DirEntry) {
	if attr, err := m.Resolve("shared/" + name); err == nil {
		_ = m.ReadDir(attr.Node, 0, false, func(entry files.DirEntry) bool {
			entries = append(entries, entry)
			return true
		})
		m.Forget(attr.Node, 1)
	}
	return entries
}

func (m *member) tryRemoveAll(name string) error {
	attr, err := m.stat(name)
	if err != nil {
		return err
	}
	if !attr.Mode.IsDir() {
		return m.in(name, func(directory files.Node, base string) error { return m.Unlink(m.pid(), directory, base) })
	}
	for _, entry := range m.list(name) {
		_ = m.tryRemoveAll(name + "/" + entry.Name)
	}
	return m.in(name, func(directory files.Node, base string) error { return m.Rmdir(m.pid(), directory, base) })
}

func (m *member) remove(name string) {
	m.t.Helper()
	require.NoError(m.t, m.tryRemoveAll(name))
}

type tree = map[string]string

// tree maps each path to its content: "/" for a directory, "->target" for a link.
func (m *member) tree() tree {
	m.t.Helper()
	found := tree{}
	var walk func(directory string)
	walk = func(directory string) {
		for _, entry := range m.list(directory) {
			switch name := path.Join(directory, entry.Name); entry.Attr.Mode.Type() {
			case fs.ModeDir:
				found[name] = "/"
				walk(name)
			case fs.ModeSymlink:
				attr, err := m.Resolve("shared/" + name)
				require.NoError(m.t, err)
				target, err := m.Readlink(attr.Node)
				require.NoError(m.t, m.forgetting(attr, err))
				found[name] = "->" + target
			default:
				found[name] = m.read(name)
			}
		}
	}
	walk("")
	return found
}

// plainTree is tree for what a person would find under files/.
func (m *member) plainTree() tree {
	m.t.Helper()
	fsys, found := m.fs, tree{}
	var walk func(directory string)
	walk = func(directory string) {
		entries, err := fsys.ReadDir(path.Join("files/shared", directory))
		require.NoError(m.t, err)
		for _, entry := range entries {
			name := path.Join(directory, entry.Name())
			switch entry.Type() {
			case fs.ModeDir:
				found[name] = "/"
				walk(name)
			case fs.ModeSymlink:
				target, err := fsys.Readlink("files/shared/" + name)
				require.NoError(m.t, err)
				found[name] = "->" + target
			default:
				found[name] = m.readPlain("files/shared/" + name)
			}
		}
	}
	walk("")
	return found
}

func (m *member) readPlain(name string) string {
	m.t.Helper()
	file, err := m.fs.OpenFile(name, os.O_RDONLY, 0)
	require.NoError(m.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(m.t, err)
	data := make([]byte, info.Size())
	_, _ = file.ReadAt(data, 0)
	return string(data)
}

// requireSame checks that members show one tree, through the mount and under files/, and returns it.
func requireSame(members ...*member) tree {
	t := members[0].t
	t.Helper()
	settle(members...)
	want := members[0].tree()
	for _, m := range members {
		require.Equal(t, brief(want), brief(m.tree()), "%s differs from %s", m.name, members[0].name)
		require.Equal(t, brief(want), brief(m.plainTree()), "files/ of %s", m.name)
		require.Zero(t, m.Status().Pending)
	}
	return want
}

// brief shortens large contents, to keep a failure readable.
func brief(full tree) tree {
	short := tree{}
	for name, text := range full {
		if short[name] = text; len(text) > 60 {
			short[name] = fmt.Sprintf("%d bytes, %.8s", len(text), wire.Sum([]byte(text)))
		}
	}
	return short
}

// noise returns incompressible text that depends only on the seed.
func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}
