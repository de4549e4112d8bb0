package campaign

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/files"
	"vouch/internal/device/files/intake"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/meta/folder"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const retryDelay = 20 * time.Millisecond

var errOffline = errors.New("offline")

// vouchClient is the real file-system core and sender, with calls where the kernel and the network would be.
type vouchClient struct {
	machine
	core  *files.Core
	front *intake.Intake
	// remembered are the nodes that the kernel keeps during a run.
	remembered map[string]files.Node
	online     atomic.Bool
	hangUp     func()
}

func startVouch(m machine) (client, error) {
	c := &vouchClient{machine: m, hangUp: func() {}, remembered: map[string]files.Node{}}
	cfg := files.Config{
		Disk: m.memory.Around(m.disk), Buffers: m.memory.Borrow, Memory: m.shm, Remote: c, Device: deviceName, Processes: c, Clock: m.clock, Random: m.random,
		Stopwatch: m.stopwatch, Outside: m.runtime, Boot: m.boot, Descriptors: descriptors, Logger: m.logger,
	}
	var err error
	if c.front, err = intake.Before(&cfg); err != nil {
		return nil, err
	}
	if c.core, err = files.Open(cfg); err == nil {
		c.front.Serve(c.core)
	}
	return c, err
}

func (c *vouchClient) stop() error {
	c.connect(false)
	c.endRun()
	return errors.Join(c.front.Close(), c.core.Close())
}

func (c *vouchClient) Describe(p files.Process) (files.ProcessInfo, bool) {
	parent, alive := c.processes.describe(process(p))
	if c.processes.hidden.Load() {
		return files.ProcessInfo{}, alive
	}
	return files.ProcessInfo{Stamp: uint64(p), Started: uint64(p), Parent: files.Process(parent)}, alive
}

func (c *vouchClient) Running() (running []files.Process) {
	for _, p := range c.processes.lasting() {
		running = append(running, files.Process(p))
	}
	return running
}

func (c *vouchClient) Watch(p files.Process) files.Watch {
	if c.processes.isInRoutine(process(p)) {
		return routine{}
	}
	return files.Unwatched
}

// routine is the watch of a program that is in one.
type routine struct{ finished.Steady }

func (routine) Routine() (finished.Status, bool) { return finished.Status{Busy: true}, true }

func (c *vouchClient) reachable() bool { return c.online.Load() && c.powered() }

func (c *vouchClient) Block(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !c.reachable() || !c.servers.answersFetch() {
		return nil, errOffline
	}
	data, err := c.servers.get(wire.Hash(request.Hash))
	if err != nil {
		return nil, notFound(err)
	}
	return c.servers.asSent(request, data), nil
}

func (c *vouchClient) Heads(_ context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	if !c.reachable() {
		return nil, errOffline
	}
	reply, err := folder.Heads(c.servers.shard.View(), request)
	if err == nil && !request.Reread {
		reply.Lacking = wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(request.Blocks), c.servers.has))
	}
	return reply, err
}

func (c *vouchClient) History(_ context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if !c.reachable() {
		return nil, errOffline
	}
	return folder.History(c.servers.shard.View(), request)
}

func (c *vouchClient) connect(online bool) {
	if c.online.Swap(online) == online {
		return
	}
	if !online {
		c.hangUp()
		c.core.SetConnected(false)
		return
	}
	c.core.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: folderName}, Permission: wire.Permission_WRITE}})
	c.core.SetConnected(true)
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { syncer.NewSender(c, c.logger).Run(ctx, c.core) })
	loops.Go(func() {
		for ctx.Err() == nil {
			if c.follow(ctx) != nil {
				clock.Sleep(ctx, retryDelay)
			}
		}
	})
	c.hangUp = func() {
		cancel()
		loops.Wait()
	}
}

func (c *vouchClient) follow(ctx context.Context) error {
	subscriptions := c.core.Subscriptions()
	if !c.reachable() || len(subscriptions) == 0 {
		return errOffline
	}
	cursor := subscriptions[0].Cursor
	update, changed, err := c.servers.next(cursor)
	switch {
	case err != nil:
		return err
	case cursor == nil || update.NeedsSnapshot:
		return c.core.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
			return folder.Snapshot(c.servers.shard.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
		})
	case len(update.Revisions) > 0:
		return c.core.Learn(update)
	}
	select {
	case <-ctx.Done():
	case <-changed:
	}
	return nil
}

func (c *vouchClient) SendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	return c.servers.order.Commit(ctx, request, func() (*wire.CommitReply, error) { return c.commit(request) })
}

func (c *vouchClient) commit(request *wire.CommitRequest) (*wire.CommitReply, error) {
	if !c.reachable() {
		return nil, errOffline
	}
	reply := c.servers.commit(deviceName, request.CloneVT())
	if reply == nil {
		return nil, rpc.Errorf(rpc.Corrupt, "an op or a block was altered")
	}
	for i, op := range request.Ops {
		if reply.Missing != nil || reply.Outcomes[i].Result != wire.Outcome_APPLIED {
			c.logger.Info("not applied", "op", fmt.Sprintf("%s %.2x after %.2x", op.Verb, op.Id, op.Parent), "size", op.Content.GetSize(), "missing", reply.Missing != nil)
		}
	}
	return reply, nil
}

func (c *vouchClient) Missing(_ context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	if !c.reachable() {
		return nil, errOffline
	}
	return &wire.MissingReply{Hashes: wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(request.Hashes), c.servers.has))}, nil
}

func (*vouchClient) Keep(context.Context, *wire.KeepRequest) error { return nil }

func (*vouchClient) PutSplice(context.Context, *wire.PutSpliceRequest) error {
	return errors.ErrUnsupported
}

func (c *vouchClient) Put(_ context.Context, request *wire.PutBlockRequest) (err error) {
	if !c.reachable() {
		return errOffline
	}
	for _, block := range request.Blocks {
		err = errors.Join(err, c.servers.put(block))
	}
	return err
}

func full(name string) string { return path.Join(folderName, name) }

// at looks up a name for the length of a call, as the kernel would.
func (c *vouchClient) at(name string, do func(files.Node) error) error {
	c.endRun()
	attr, err := c.core.Resolve(full(name))
	if err != nil {
		return err
	}
	defer c.core.Forget(attr.Node, 1)
	return do(attr.Node)
}

func (c *vouchClient) open(by process, name string, flags int) (file, error) {
	f := &vouchFile{client: c, process: files.Process(by)}
	if c.processes.isInRoutine(by) && flags&os.O_CREATE != 0 {
		directory, err := c.directory(path.Dir(name))
		if err != nil {
			return nil, err
		}
		attr, handle, err := c.front.Create(f.process, directory, path.Base(name), flags, 0o644)
		f.node, f.handle, f.isRemembered = attr.Node, handle, true
		return f, err
	}
	c.endRun()
	attr, err := c.core.Resolve(full(name))
	if err == nil {
		if f.handle, err = c.front.OpenFile(f.process, attr.Node, flags&^os.O_CREATE); err != nil {
			c.core.Forget(attr.Node, 1)
		}
	} else if flags&os.O_CREATE != 0 {
		err = c.at(path.Dir(name), func(directory files.Node) (err error) {
			attr, f.handle, err = c.front.Create(f.process, directory, path.Base(name), flags, 0o644)
			return err
		})
	}
	f.node = attr.Node
	return f, err
}

func (c *vouchClient) directory(name string) (files.Node, error) {
	if c.remembered[name] == 0 {
		attr, err := c.core.Resolve(full(name))
		if err != nil {
			return 0, err
		}
		c.remembered[name] = attr.Node
	}
	return c.remembered[name], nil
}

// endRun comes before any call that goes past the intake.
func (c *vouchClient) endRun() {
	if len(c.remembered) > 0 {
		defer c.front.Exclude()()
		for _, node := range c.remembered {
			c.front.Forget(node, 1)
		}
		clear(c.remembered)
	}
}

func (c *vouchClient) mkdir(name string) error {
	directory, err := c.directory(path.Dir(name))
	if err != nil {
		return err
	}
	attr, err := c.front.Mkdir(directory, path.Base(name), 0o755)
	if err == nil {
		c.remembered[name] = attr.Node
	}
	return err
}

func (c *vouchClient) rename(by process, from, to string) error {
	return c.at(path.Dir(from), func(source files.Node) error {
		return c.at(path.Dir(to), func(target files.Node) error {
			return c.front.Rename(files.Process(by), source, path.Base(from), target, path.Base(to), files.Replace)
		})
	})
}

func (c *vouchClient) unlink(by process, name string) error {
	return c.at(path.Dir(name), func(directory files.Node) error { return c.front.Unlink(files.Process(by), directory, path.Base(name)) })
}

func (c *vouchClient) touch(name string) error {
	return c.at(name, func(node files.Node) error {
		_, err := c.core.SetAttr(context.Background(), files.Process(c.processes.brief()), node, files.Change{Mtime: new(c.clock())})
		return err
	})
}

func (c *vouchClient) list() (names []string, err error) {
	for pending := []string{""}; len(pending) > 0 && err == nil; pending = pending[1:] {
		err = c.at(pending[0], func(directory files.Node) error {
			return c.core.ReadDir(directory, 0, false, func(entry files.DirEntry) bool {
				if name := path.Join(pending[0], entry.Name); entry.Attr.Mode.IsDir() {
					pending = append(pending, name)
				} else {
					names = append(names, name)
				}
				return true
			})
		})
	}
	return names, err
}

func (c *vouchClient) wait(ctx context.Context) error {
	c.front.Exclude()()
	for len(c.front.Problems()) > 0 && clock.Sleep(ctx, retryDelay) {
	}
	return c.core.Wait(ctx)
}

func (c *vouchClient) scrub(ctx context.Context) error {
	report, err := c.core.Scrub(ctx, nil)
	for _, problem := range report.Damaged {
		err = errors.Join(err, errors.New(problem.Path+": "+problem.Message))
	}
	return err
}

func (c *vouchClient) evict() error {
	_, err := c.core.Evict(folderName, nil)
	return err
}

func (c *vouchClient) refill(ctx context.Context) error {
	return errors.Join(c.core.Pin(ctx, folderName, nil), c.core.Unpin(folderName))
}

func (c *vouchClient) isHeld(name string) bool {
	info, err := c.core.Inspect(full(name))
	return err == nil && info.Held
}

func (c *vouchClient) accept(name string) error {
	return c.core.Accept(full(name))
}

func (c *vouchClient) discard(name string) error { return c.core.Discard(full(name)) }

func (c *vouchClient) quarantined() (found []setAside, err error) {
	store := c.core.Quarantine()
	items, err := store.List()
	for _, item := range items {
		kept := setAside{path: item.Path, reason: item.Reason}
		if file, err := store.Open(item.ID); err == nil { // A directory or a link has no bytes.
			kept.data, _ = io.ReadAll(io.NewSectionReader(file, 0, item.Size))
			_ = file.Close()
		}
		found, err = append(found, kept), errors.Join(err, store.Drop(item.ID))
	}
	return found, err
}

func (c *vouchClient) problems() (messages []string) {
	for _, problem := range c.core.Status().Problems {
		if !strings.Contains(problem.Message, "because it replaced a save by") { // That tells of no fault.
			messages = append(messages, problem.Path+": "+problem.Message)
		}
	}
	return messages
}

type vouchFile struct {
	client       *vouchClient
	process      files.Process
	node         files.Node
	handle       files.Handle
	isRemembered bool
}

func (f *vouchFile) size() (int64, error) {
	attr, err := f.client.front.GetAttr(f.node)
	return attr.Size, err
}

func (f *vouchFile) read(p []byte, offset int64) (int, error) {
	return f.client.front.Read(context.Background(), f.handle, p, offset)
}

func (f *vouchFile) pageIn(offset int64) error {
	_, err := f.client.front.ReadPages(context.Background(), f.handle, make([]byte, pageSize), offset)
	return err
}

func (f *vouchFile) write(p []byte, offset int64, mapped bool) error {
	writer := f.process
	if mapped {
		writer = 0
	}
	return f.client.front.Write(context.Background(), writer, f.handle, p, offset)
}

func (f *vouchFile) truncate(size int64) error {
	_, err := f.client.front.SetAttr(context.Background(), f.process, f.node, files.Change{Size: &size, Handle: f.handle})
	return err
}

func (f *vouchFile) sync() error { return f.client.front.Sync(f.handle) }

func (f *vouchFile) flush(killed bool) error {
	closer := files.Closer{Process: f.process}
	if killed {
		closer.Status = finished.KilledBy(finished.Kill)
	}
	return f.client.front.Flush(f.handle, closer)
}

func (f *vouchFile) release() {
	if f.client.front.Release(f.handle); f.isRemembered {
		f.client.remembered[fmt.Sprint("/", f.node)] = f.node
	} else {
		f.client.front.Forget(f.node, 1)
	}
}

// notFound gives a missing block the code that a gateway would.
func notFound(err error) error {
	if errors.Is(err, errNoBlock) {
		return rpc.Errorf(rpc.NotFound, "%v", err)
	}
	return err
}
