// Package files is a device's file system, apart from any kernel interface.
//
// Errors from the file calls wrap a syscall.Errno. Paths are slash-separated
// and start with the folder's name. Every method may be called concurrently.
package files

import (
	"context"
	"io/fs"
	"syscall"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Core is the file system.
type Core struct{}

var errTodo error = syscall.ENOSYS

// Open recovers what was in flight and starts the background work. It needs no network.
func Open(cfg Config) (*Core, error) { return nil, errTodo }

// Close stops the background work and makes everything durable.
func (c *Core) Close() error { return errTodo }

// Names. None of these touch the network or wait for the disk.

func (c *Core) Lookup(directory Node, name string) (Attr, error) { return Attr{}, errTodo }

// Resolve looks up a whole path, and counts one lookup of its last node.
func (c *Core) Resolve(path string) (Attr, error) { return Attr{}, errTodo }
func (c *Core) Forget(node Node, lookups uint64)  {}
func (c *Core) GetAttr(node Node) (Attr, error)   { return Attr{}, errTodo }

// ReadDir offers the names after a cookie (zero at first) until add returns
// false. With lookup set, each accepted entry counts one lookup; without, its
// Attr.Node is zero. add runs with the core locked. There is no "." or "..".
func (c *Core) ReadDir(directory Node, after uint64, lookup bool, add func(DirEntry) bool) error {
	return errTodo
}
func (c *Core) Mkdir(directory Node, name string, mode fs.FileMode) (Attr, error) {
	return Attr{}, errTodo
}
func (c *Core) Symlink(directory Node, name, target string) (Attr, error) { return Attr{}, errTodo }
func (c *Core) Readlink(node Node) (string, error)                        { return "", errTodo }
func (c *Core) Link(node, directory Node, name string) (Attr, error)      { return Attr{}, errTodo }
func (c *Core) Unlink(directory Node, name string) error                  { return errTodo }
func (c *Core) Rmdir(directory Node, name string) error                   { return errTodo }

// Rename fails with EXDEV between folders.
func (c *Core) Rename(p Process, from Node, fromName string, to Node, toName string, mode RenameMode) error {
	return errTodo
}
func (c *Core) GetXattr(node Node, name string) ([]byte, error)                     { return nil, errTodo }
func (c *Core) ListXattr(node Node) ([]string, error)                               { return nil, errTodo }
func (c *Core) SetXattr(node Node, name string, value []byte, mode XattrMode) error { return errTodo }
func (c *Core) RemoveXattr(node Node, name string) error                            { return errTodo }
func (c *Core) Space() (disk.Space, error)                                          { return disk.Space{}, errTodo }

// Files. Those with a context may fetch a block; Flush, Sync and SyncDir may wait for the disk.

// Create and OpenFile take the flags of os.OpenFile, O_TRUNC included.
func (c *Core) Create(p Process, directory Node, name string, flags int, mode fs.FileMode) (Attr, Handle, error) {
	return Attr{}, 0, errTodo
}
func (c *Core) OpenFile(p Process, node Node, flags int) (Handle, error) { return 0, errTodo }

// SetAttr fetches only when it changes the size.
func (c *Core) SetAttr(ctx context.Context, p Process, node Node, change Change) (Attr, error) {
	return Attr{}, errTodo
}

// Read returns fewer bytes than asked only at the end of the file, with no error.
func (c *Core) Read(ctx context.Context, h Handle, data []byte, offset int64) (int, error) {
	return 0, errTodo
}

// Write stores all of data or fails. Process zero marks a write of mapped pages.
func (c *Core) Write(ctx context.Context, p Process, h Handle, data []byte, offset int64) error {
	return errTodo
}

// Allocate is fallocate: it extends the file unless keepSize, and zeroes the range if zero.
func (c *Core) Allocate(ctx context.Context, p Process, h Handle, offset, length int64, keepSize, zero bool) error {
	return errTodo
}
func (c *Core) Sync(h Handle) error          { return errTodo }
func (c *Core) SyncDir(directory Node) error { return errTodo }

// Flush is each close of a descriptor. It waits for the disk only after a Sync.
func (c *Core) Flush(h Handle, closer Closer) error { return errTodo }

// Release is the end of a handle, and seals the save that it finishes.
func (c *Core) Release(h Handle) {}

// The syncer's side.

// SetFolders takes the grants of each Welcome.
func (c *Core) SetFolders(grants []*wire.Grant) {}

// SetConnected retries, at once, whatever failed while offline.
func (c *Core) SetConnected(connected bool)   {}
func (c *Core) Subscriptions() []Subscription { return nil }

// Learn applies an update. It skips revisions that it has, and fails if there
// is a gap or a malformed revision: subscribe again from Subscriptions.
func (c *Core) Learn(update *wire.Update) error { return errTodo }

// LearnSnapshot replaces what is known of a folder. It calls next for each page
// until one has no NextPage. Don't call Learn for that folder meanwhile.
func (c *Core) LearnSnapshot(folder uint64, next func(page []byte) (*wire.SnapshotReply, error)) error {
	return errTodo
}

// Prefetch hears of a block that a commit will probably name soon.
func (c *Core) Prefetch(incoming *wire.Incoming) {}

// LocalBlock returns a verified block if this device holds it, to answer a wire.Wanted.
func (c *Core) LocalBlock(folder uint64, hash wire.Hash) ([]byte, bool) { return nil, false }

// NextCommit waits for ops that are ready. Small content and patches are in
// the request, uncompressed. A folder has one commit out at a time: run each in
// its own goroutine, and always answer with FinishCommit.
func (c *Core) NextCommit(ctx context.Context) (*wire.CommitRequest, error) { return nil, errTodo }

// FinishCommit takes the reply, which may name missing blocks. A nil reply offers
// the same ops again at once, so back off before passing it.
func (c *Core) FinishCommit(request *wire.CommitRequest, reply *wire.CommitReply) {}

// Upload is large blocks that must be on the servers before their commit.
type Upload struct {
	Folder uint64
	ID     uint64 // For PutBlockRequest.Upload.
	Blocks []UploadBlock
}

// UploadBlock is one block of an Upload.
type UploadBlock struct {
	Index int
	Hash  wire.Hash
	Size  int
}

// Read returns one block, verified and uncompressed.
func (u *Upload) Read(ctx context.Context, block UploadBlock) (*wire.Block, error) {
	return nil, errTodo
}

// NextUpload waits for blocks to send: ask which are missing, and put those.
// Several uploads may be out at once. Always answer with FinishUpload.
func (c *Core) NextUpload(ctx context.Context) (*Upload, error) { return nil, errTodo }

// FinishUpload offers the upload again at once if err is not nil.
func (c *Core) FinishUpload(upload *Upload, err error) {}

// TakeDamage returns the incidents since the last call.
func (c *Core) TakeDamage() []Damage { return nil }

// Commands.

// Wait returns once earlier saves are acknowledged, earlier revisions are applied,
// and repairs are done. It asks the servers for their heads itself.
func (c *Core) Wait(ctx context.Context) error                { return errTodo }
func (c *Core) Status() Status                                { return Status{} }
func (c *Core) Inspect(path string) (FileInfo, error)         { return FileInfo{}, errTodo }
func (c *Core) Conflicts() []Conflict                         { return nil }
func (c *Core) Accept(ctx context.Context, path string) error { return errTodo }
func (c *Core) Discard(path string) error                     { return errTodo }
func (c *Core) Scrub(ctx context.Context, progress Progress) (ScrubReport, error) {
	return ScrubReport{}, errTodo
}

// Pin downloads a file or a tree and keeps it. Unpin lets the budget evict it.
func (c *Core) Pin(ctx context.Context, path string, progress Progress) error { return errTodo }
func (c *Core) Unpin(path string) error                                       { return errTodo }

// Evict frees a file or a tree, apart from what is unsaved or pinned, and keeps it on demand.
func (c *Core) Evict(path string) (freed int64, err error) { return 0, errTodo }
func (c *Core) SetBudget(bytes int64)                      {}
