package content

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

var (
	// ErrUnavailable means that bytes are damaged or absent here, and could not
	// be fetched. It wraps the error from Config.Fetch.
	ErrUnavailable = errors.New("no good copy is available")
	// ErrUnreadable means that the disk refuses to read bytes which could not be
	// fetched either. Unlike damage, that may pass.
	ErrUnreadable = errors.New("the disk cannot read it")
	// ErrDamaged means that bytes which never left this device no longer match their record.
	ErrDamaged = errors.New("unsaved bytes are damaged")
	// ErrFlipped means that something changed in this process's memory while it was in use.
	ErrFlipped = errors.New("it changed in this device's memory")
	// ErrEnded means that the draft was sealed or discarded.
	ErrEnded = errors.New("the draft has ended")
)

// NoFetchKey is set in a context for which Config.Fetch will not use the network.
// Its caller never waits for another's fetch either.
type NoFetchKey struct{}

// Config connects a store to the rest of the device. The callbacks may be
// called from any goroutine; only Fetch may block.
type Config struct {
	// Memory, if set, lets a stream of appends be answered before it is stored.
	Memory     Memory
	Disk       disk.FS // Rooted at the device's state directory.
	Quarantine *quarantine.Store
	Random     io.Reader
	Buffers    Buffers // Nil means Pooled.
	// Descriptors, if positive, is the most that open versions and drafts keep, however many they are.
	Descriptors int
	// Fetch gets a block from the servers, and fails promptly when offline. No
	// byte is quarantined or overwritten until it succeeds, so a device whose
	// index may be stale refuses here until it has caught up.
	Fetch func(ctx context.Context, name Name, hash wire.Hash, size int) ([]byte, error)
	// FetchPart, if set, gets some of a block, unchecked. It may block too. After nil, the whole block is fetched.
	FetchPart func(context.Context, *wire.PartRequest) *wire.Part
	// Admit, if set, may refuse a new draft.
	Admit func() error
	// Damaged, if set, hears of damage to a version, repaired or not.
	Damaged func(Damage)
	// Hashed, if set, hears of each full block of a draft that is still being
	// written, so that it can be uploaded early.
	Hashed func(draft *Draft, block int, hash wire.Hash)
	// Unfinished, if set, hears from Open of a download that it is dropping, and may move its file away. Any block may be in its place there.
	Unfinished func(name Name, file string)
	// Untidy, if set, hears that Tidy could now free something that was in use before.
	Untidy func()
	// BodiesMissing has Open leave Redo to the caller, who may yet bring them back.
	BodiesMissing bool
	// Reached is a Store.Reached that the caller kept elsewhere, or zero.
	Reached uint64
	// Harmed, if set, hears from Open that the journal is missing or damaged, before it is written anew.
	// If it is behind Reached, any body may have changed without its knowing.
	// Until what it returns has succeeded, the journal stays as it is.
	Harmed func(behind bool) (note func() error)
	// IsOfOtherBodies says that the journal may be from before the bodies were all lost, so that Reached cannot place it. That counts as harm.
	IsOfOtherBodies bool
	// IndexIsBehind lets Open then rename such bodies, since the caller is wrong about them too.
	IndexIsBehind bool
}

// Name says whose bytes these are. The store knows it only as last told.
type Name struct {
	Folder, File uint64
	Path         string // FOLDER/a/b.psd, as quarantine shows it.
}

// Manifest is what the index keeps about a version.
type Manifest struct {
	Content *wire.Content
	Body    ID // The file that holds it once applied: a whole draft's own id, or its base's body.
	// Record is the page checksums of a small file: at most 300 bytes. It may be
	// nil, stale or damaged; reads then check whole blocks against their hashes.
	Record []byte
	// Partial marks a file kept on demand. It may be absent or have holes, which
	// reads fill, with read-ahead.
	Partial bool
}

// Damage reports stored bytes that did not match.
type Damage struct {
	Name       Name
	Quarantine string // The item that holds the bad bytes, if there were any to keep.
	Err        error  // Nil once repaired. ErrFlipped says nothing of the file. Otherwise Check it again later.
	Further    bool   // It is another part of damage that has just been reported.
}

// ID names a body, or a draft and the version that it becomes. It is never zero.
type ID uint64

const workBit ID = 1

// MayBeWork is false for a body that no application wrote. It holds when every record is lost.
func (id ID) MayBeWork() bool { return id&workBit != 0 }

// Recovered is a draft or version that was neither discarded nor retired.
// Exactly one of Draft and Version is set; close or discard it as usual.
type Recovered struct {
	ID   ID
	Name Name
	// Former is the names that it had before.
	Former []Name
	// Version was sealed or downloaded, and its bytes reached the disk.
	Version  *Version
	Download bool
	Order    uint64
	Body     ID // What it was written in, or over.
	// Draft is unfinished: all that was written if the record vouches for it,
	// or else what it held at its last Sync. Unfinished downloads are dropped.
	Draft  *Draft
	Synced bool // The draft was synced at some point.
	Marked bool // The draft ends in a Mark: seal it.
	// Broken means that the record vouches for nothing, and the draft can only be
	// set aside. Name is empty if that was lost too.
	Broken bool
	rotten bool // Entries were lost that had been synced, so its size says nothing.
}

// IsEmpty reports whether a draft has nothing worth keeping.
func (r Recovered) IsEmpty() bool { return r.Draft.Size() == 0 && !r.rotten }

func (id ID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(id)))
}

func (m Manifest) frozen() *record.Frozen {
	return &record.Frozen{Body: uint64(m.Body), Size: m.Content.Size, Hashes: m.Content.Hashes, Sums: m.Record, Partial: m.Partial}
}

func manifestOf(f *record.Frozen) Manifest {
	return Manifest{Content: &wire.Content{Size: f.Size, Hashes: f.Hashes}, Body: ID(f.Body), Record: f.Sums, Partial: f.Partial}
}

func (n Name) label() *record.Label {
	return &record.Label{Folder: n.Folder, File: n.File, Path: []byte(n.Path)}
}

func nameOf(label *record.Label) Name {
	return Name{label.GetFolder(), label.GetFile(), string(label.GetPath())}
}
