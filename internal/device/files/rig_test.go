package files_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/files"
	"vouch/internal/disk"
	"vouch/internal/meta/folder"
	"vouch/internal/rpc"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const folderID = 7

// servers is the real folder state machine and a map of blocks, with no network.
type servers struct {
	t    *testing.T
	meta *folder.Memory

	mu      sync.Mutex
	blocks  map[wire.Hash][]byte
	log     []*wire.Update
	changed chan struct{}
	ops     int
	traced  bool
}

// inBubble runs a scenario on a fake clock, so that settling takes no real time.
func inBubble(t *testing.T, scenario func(t *testing.T, s *servers)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		scenario(t, &servers{t: t, meta: folder.NewMemory(), blocks: map[wire.Hash][]byte{}, changed: make(chan struct{})})
	})
}

func (s *servers) commit(device string, request *wire.CommitRequest) *wire.CommitReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, block := range request.Blocks {
		if data, err := blockcodec.Decode(block, s.blocks[wire.Hash(append(block.Patch.GetBase(), make([]byte, 32)...))]); err == nil {
			s.blocks[wire.Hash(block.Hash)] = append([]byte(nil), data...)
		}
	}
	reply := new(wire.CommitReply)
	for _, op := range request.Ops {
		if err := op.Check(); err != nil {
			s.t.Errorf("%s sent a malformed op: %v: %v", device, err, op)
		}
		for _, hash := range wire.SplitHashes(op.Content.GetHashes()) {
			if s.blocks[hash] == nil {
				reply.Missing = append(reply.Missing, hash[:]...)
			}
		}
	}
	if reply.Missing != nil {
		return reply
	}
	update := &wire.Update{Folder: folderID, Blocks: request.CloneVT().Blocks}
	reply.Outcomes, update.Revisions = s.meta.Commit(folderID, device, request.Ops...)
	if s.ops += len(request.Ops); len(update.Revisions) > 0 {
		s.log = append(s.log, update)
		close(s.changed)
		s.changed = make(chan struct{})
	}
	if s.traced {
		for i, op := range request.Ops {
			s.t.Logf("  %s: %s %.4x after %.4x, file %x at %x/%s -> %s %x", device, op.Verb, op.Id, op.Parent, op.File, op.Place.Directory, op.Place.Name, reply.Outcomes[i].Result, reply.Outcomes[i].File)
		}
	}
	return reply
}

func (s *servers) revisions() (all []*wire.Revision) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, update := range s.log {
		all = append(all, update.Revisions...)
	}
	return all
}

// story lists the log as people would tell it: "name=content", "name/" or "-name".
func (s *servers) story() (told []string) {
	for _, r := range s.revisions() {
		switch {
		case r.Deleted:
			told = append(told, "-"+string(r.Place.Name))
		case r.Kind == wire.Kind_DIRECTORY:
			told = append(told, string(r.Place.Name)+"/")
		default:
			told = append(told, string(r.Place.Name)+"="+s.text(r.Content))
		}
	}
	return told
}

func (s *servers) text(content *wire.Content) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var text strings.Builder
	for _, hash := range wire.SplitHashes(content.GetHashes()) {
		text.Write(s.blocks[hash])
	}
	return text.String() + string(content.GetLinkTarget())
}

// member is a core on a fault disk, a syncer for it, and an application.
type member struct {
	*files.Core
	t          *testing.T
	servers    *servers
	name       string
	disk       *faultdisk.Disk
	fs         disk.FS
	permission wire.Permission
	budget     int64
	crashed    bool
	process    files.Process // Zero gives each call a process of its own.

	online  atomic.Bool
	hangUp  func()
	fetched atomic.Int64
	sent    atomic.Int64
}

var lastProcess atomic.Uint32

func newProcess() files.Process { return files.Process(lastProcess.Add(1)) }

func (s *servers) join(name string) *member {
	m := &member{t: s.t, servers: s, name: name, disk: faultdisk.New(faultdisk.Memory(), 1), permission: wire.Permission_WRITE}
	m.start()
	m.connect()
	s.t.Cleanup(m.stop)
	m.wait()
	return m
}

func (m *member) start() {
	fsys := m.disk.Boot()
	core, err := files.Open(files.Config{Disk: fsys, Remote: m, Device: m.name, Budget: m.budget})
	require.NoError(m.t, err)
	m.Core, m.fs = core, fsys
}

func (m *member) stop() {
	m.disconnect()
	_ = m.Close()
}

func (m *member) kill() {
	m.crashed = true
	m.disk.Kill()
	m.stop()
}

func (m *member) cutPower(loss faultdisk.Loss) {
	m.crashed = true
	m.disk.SetLoss(loss)
	require.NoError(m.t, m.disk.CutPower())
	m.stop()
}

func (m *member) disconnect() {
	if m.online.Swap(false) {
		m.SetConnected(false)
		m.hangUp()
	}
}

func (m *member) connect() {
	if m.online.Swap(true) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	m.hangUp = func() { cancel(); loops.Wait() }
	core := m.Core
	core.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: m.permission}})
	core.SetConnected(true)
	loops.Go(func() {
		for ctx.Err() == nil {
			if request, err := core.NextCommit(ctx); err == nil {
				m.sent.Add(int64(request.SizeVT()))
				reply := m.servers.commit(m.name, request)
				// Either the outcome or the update may arrive first.
				time.Sleep(time.Duration(rand.IntN(3)) * time.Millisecond)
				core.FinishCommit(request, reply)
			}
		}
	})
	loops.Go(func() {
		for ctx.Err() == nil {
			if upload, err := core.NextUpload(ctx); err == nil {
				core.FinishUpload(upload, m.upload(ctx, upload))
			}
		}
	})
	loops.Go(func() { m.follow(ctx, core) })
}

func (m *member) upload(ctx context.Context, upload *files.Upload) error {
	s := m.servers
	for _, wanted := range upload.Blocks {
		s.mu.Lock()
		stored := s.blocks[wanted.Hash] != nil
		s.mu.Unlock()
		if stored {
			continue
		}
		block, err := upload.Read(ctx, wanted)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			return err
		}
		if wire.Sum(block.Data) != wanted.Hash {
			m.t.Errorf("%s uploaded bytes that do not match their hash", m.name)
		}
		m.sent.Add(int64(len(block.Data)))
		s.mu.Lock()
		s.blocks[wanted.Hash] = append([]byte(nil), block.Data...)
		s.mu.Unlock()
	}
	return nil
}

func (m *member) follow(ctx context.Context, core *files.Core) {
	s := m.servers
	if subscriptions := core.Subscriptions(); len(subscriptions) == 0 {
		return
	} else if subscriptions[0].Cursor == nil {
		if err := m.snapshot(core); err != nil {
			m.t.Errorf("%s: snapshot: %v", m.name, err)
		}
	}
	for next := 0; ; {
		s.mu.Lock()
		updates, changed := s.log[next:], s.changed
		s.mu.Unlock()
		for _, update := range updates {
			if err := core.Learn(update.CloneVT()); err != nil {
				m.t.Errorf("%s: learn: %v", m.name, err)
			}
		}
		next += len(updates)
		select {
		case <-changed:
			time.Sleep(time.Millisecond)
		case <-ctx.Done():
			return
		}
	}
}

func (m *member) snapshot(core *files.Core) error {
	return core.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
		return folder.Snapshot(m.servers.meta.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
	})
}

var errOffline = rpc.Errorf(rpc.Unavailable, "offline")

func (m *member) Block(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !m.online.Load() {
		return nil, errOffline
	}
	m.servers.mu.Lock()
	defer m.servers.mu.Unlock()
	data := m.servers.blocks[wire.Hash(request.Hash)]
	if data == nil {
		return nil, rpc.Errorf(rpc.NotFound, "no such block")
	}
	m.fetched.Add(int64(len(data)))
	return &wire.Block{Hash: request.Hash, Data: append([]byte(nil), data...)}, nil
}

func (m *member) Heads(_ context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	if !m.online.Load() {
		return nil, errOffline
	}
	return folder.Heads(m.servers.meta.View(), request)
}

func (m *member) History(_ context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if !m.online.Load() {
		return nil, errOffline
	}
	return folder.History(m.servers.meta.View(), request)
}

func (m *member) wait() {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := m.Wait(ctx); err != nil {
		require.NoError(m.t, err, "%s: %+v\n%s", m.name, m.Status(), m.Behind())
	}
}

// settle waits on every member twice, so that each has seen what all the others sent.
func settle(members ...*member) {
	members[0].t.Helper()
	for range 2 {
		for _, m := range members {
			m.wait()
		}
	}
}

// as returns the member as one long-lived process sees it.
func (m *member) as(p files.Process) *member {
	return &member{Core: m.Core, t: m.t, name: m.name, process: p}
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

func (m *member) tryOpen(name string, flags int) (*openFile, error) {
	f := &openFile{m: m, process: m.pid()}
	var attr files.Attr
	var err error
	if flags&os.O_CREATE != 0 {
		err = m.in(name, func(directory files.Node, base string) (err error) {
			attr, f.handle, err = m.Create(f.process, directory, base, flags, 0o644)
			return err
		})
	} else if attr, err = m.Resolve("shared/" + name); err == nil {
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
func (f *openFile) die()   { f.end(files.Closer{Process: f.process, Exiting: true, Killed: true}) }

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
	return m.in(name, func(directory files.Node, base string) error { return m.forgetting(m.Link(attr.Node, directory, base)) })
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
		return m.in(name, m.Unlink)
	}
	for _, entry := range m.list(name) {
		_ = m.tryRemoveAll(name + "/" + entry.Name)
	}
	return m.in(name, m.Rmdir)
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
