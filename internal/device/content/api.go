package content

import (
	"context"
	"errors"
	"io"

	"vouch/internal/device/quarantine"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Path returns the name of a body in the state directory.
func Path(body ID) string { return "" }

var (
	// ErrUnavailable means that bytes are damaged or absent here, and could not
	// be fetched. It wraps the error from Config.Fetch.
	ErrUnavailable = errors.New("no good copy is available")
	// ErrDamaged means that bytes which never left this device no longer match their record.
	ErrDamaged = errors.New("unsaved bytes are damaged")
	errPending = errors.New("not built yet")
)

// Config connects a store to the rest of the device. The callbacks may be
// called from any goroutine; only Fetch may block.
type Config struct {
	Disk       disk.FS // Rooted at the device's state directory.
	Quarantine *quarantine.Store
	Random     io.Reader
	// Fetch gets a block from the servers, and fails promptly when offline. No
	// byte is quarantined or overwritten until it succeeds, so a device whose
	// index may be stale refuses here until it has caught up.
	Fetch func(ctx context.Context, name Name, hash wire.Hash) ([]byte, error)
	// Damaged, if set, hears of damage to a version, repaired or not.
	Damaged func(Damage)
	// Hashed, if set, hears of each full block of a draft that is still being
	// written, so that it can be uploaded early.
	Hashed func(draft *Draft, block int, hash wire.Hash)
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
	Err        error  // Nil once repaired. Otherwise Check the file again later.
}

// ID names a body, or a draft and the version that it becomes. It is never zero.
type ID uint64

// Recovered is a draft or version that was neither discarded nor retired.
// Exactly one of Draft and Version is set; close or discard it as usual.
type Recovered struct {
	ID   ID
	Name Name
	Note []byte // As last set before the crash; after a power cut, at least as of the last sync.
	// Version was sealed or downloaded, and its bytes reached the disk.
	Version *Version
	// Draft is unfinished: all that was written if the record vouches for it,
	// or else what it held at its last Sync. Unfinished downloads are dropped.
	Draft  *Draft
	Synced bool // The draft was synced at some point.
	Marked bool // The draft ends in a Mark: seal it.
	// Broken means that the record vouches for nothing, and the draft can only be
	// set aside. Name and Note are empty if they were lost too.
	Broken bool
}

// Store is the bytes of one device.
type Store struct{}

// Open finishes any interrupted Apply and reports what was in
// flight, oldest first. Its cost does not depend on what is stored.
func Open(cfg Config) (*Store, []Recovered, error) { return nil, nil, errPending }

// Close stops background work and closes files. It syncs nothing.
func (s *Store) Close() error { return errPending }

// Create starts an empty draft, for a new file or one truncated to nothing.
func (s *Store) Create(name Name, note []byte) (*Draft, error) { return nil, errPending }

// Edit starts a draft that reads as base. Its cost does not follow base's size.
// The draft keeps base open.
func (s *Store) Edit(name Name, base *Version, note []byte) (*Draft, error) { return nil, errPending }

// Open opens a version that was applied. If its body is missing, reads fetch it,
// so a file kept on demand needs only a NewID.
func (s *Store) Open(name Name, manifest Manifest) (*Version, error) { return nil, errPending }

// Download makes a version from the servers' blocks. It uses inline blocks and
// patches, and the blocks of base (which may be nil), before it fetches. A
// small change to a large base costs only the change, here and in Apply.
func (s *Store) Download(ctx context.Context, name Name, want *wire.Content, base *Version, inline []*wire.Block, note []byte) (*Version, error) {
	return nil, errPending
}

// NewID draws an unused id.
func (s *Store) NewID() ID { return 0 }

// Identify hashes a file in the state directory, to compare with revisions that
// the index forgot. To adopt a file that is no body yet, link it to Path(NewID()).
func (s *Store) Identify(file string) (Manifest, error) { return Manifest{}, errPending }

// Adopt is Open for a body that was found to hold other content than the index said.
func (s *Store) Adopt(name Name, manifest Manifest) (*Version, error) { return nil, errPending }

// Remove deletes a body and its record, in the first Tidy after its drafts and
// versions have all ended. A restart forgets the request.
func (s *Store) Remove(body ID) {}

// List returns the bodies that no draft or usable version needs, to find leftovers.
func (s *Store) List() ([]ID, error) { return nil, errPending }

// Sync makes versions and their notes durable, with a few fsyncs however many they are.
func (s *Store) Sync(versions ...*Version) error { return errPending }

// Tidy makes every Apply durable, then deletes what was retired, discarded or removed. It
// syncs the whole disk unless there is nothing to do: call it every second or
// so, and let nothing wait for it.
func (s *Store) Tidy() error { return errPending }

// Draft is a file being written. Nothing it does disturbs its base.
type Draft struct{}

// ID returns the draft's id.
func (d *Draft) ID() ID { return 0 }

// Size returns the draft's length.
func (d *Draft) Size() int64 { return 0 }

// ReadAt is like Version.ReadAt. It keeps working after Seal, while the version is open.
func (d *Draft) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	return 0, errPending
}

// WriteAt records and stores all of p. It first verifies the rest of any page
// that it changes in part. After an error the range may be unreadable.
func (d *Draft) WriteAt(ctx context.Context, p []byte, offset int64) error { return errPending }

// Truncate sets the length. Growth takes no space.
func (d *Draft) Truncate(ctx context.Context, size int64) error { return errPending }

// PunchHole zeroes a range, keeping the length.
func (d *Draft) PunchHole(ctx context.Context, offset, length int64) error { return errPending }

// SetNote replaces the name and note that recovery reports. Sync or Mark makes them durable.
func (d *Draft) SetNote(name Name, note []byte) error { return errPending }

// Sync makes the draft durable. Later writes leave this state intact until the next Sync.
func (d *Draft) Sync() error { return errPending }

// Mark syncs the draft and durably marks it as a finished save. The next change removes the mark.
func (d *Draft) Mark() error { return errPending }

// ReadBlock returns a block that Config.Hashed announced, or an error if it has changed since.
func (d *Draft) ReadBlock(ctx context.Context, block int, hash wire.Hash) ([]byte, error) {
	return nil, errPending
}

// Seal ends the draft and returns it as an open version, without any fsync. On
// failure the draft is unchanged. ErrUnavailable means that a block it edited
// needs repair first: Mark it, and try again when connected.
func (d *Draft) Seal(ctx context.Context) (*Version, error) { return nil, errPending }

// SetAside durably copies what is left of the draft to quarantine, then discards it.
func (d *Draft) SetAside(reason string) (quarantine.Item, error) {
	return quarantine.Item{}, errPending
}

// Discard ends a draft that was not sealed. It may be recovered again until the next Tidy.
func (d *Draft) Discard() {}

// Version is frozen content. It is usable while it is open or not yet retired,
// and holds file descriptors only while it is open.
type Version struct{}

// ID returns the id of the draft or download that it came from; zero if it came from Open.
func (v *Version) ID() ID { return 0 }

// Manifest describes the version. The caller must not change it.
func (v *Version) Manifest() Manifest { return Manifest{} }

// Retain opens the version once more, and returns it.
func (v *Version) Retain() *Version { return v }

// Close undoes one Retain, or the call that returned the version.
func (v *Version) Close() {}

// SetNote is like Draft.SetNote; Store.Sync makes it durable. On a version from Open it only renames.
func (v *Version) SetNote(name Name, note []byte) error { return errPending }

// ReadAt returns verified bytes, repairing damage on the way, or an error and
// none. The count is short only at the end of the file, which is no error.
func (v *Version) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	return 0, errPending
}

// Block returns a whole block, checked against its hash, for an upload. If that
// fails with ErrDamaged, or the servers do not have the block, the save is lost.
func (v *Version) Block(ctx context.Context, block int) ([]byte, error) { return nil, errPending }

// Patch returns a block as an uncompressed patch to the same block of the
// version that was edited, or nil if the whole block is as cheap.
func (v *Version) Patch(ctx context.Context, block int) (*wire.Block, error) { return nil, errPending }

// Apply makes the version's body hold it, and returns its manifest. That is free
// for a whole file written in order. An overlay is synced, then applied in place,
// after any that it is stacked on; close and retire its base first, to spare a
// copy of each edited block. If the body has moved on or was removed, the
// version gets a new one: the only case in which the manifest changes.
func (v *Version) Apply() (Manifest, error) { return Manifest{}, errPending }

// Evict frees the space of a version that the servers hold. It becomes partial.
func (v *Version) Evict() error { return errPending }

// Check reads an applied version past the page cache, and repairs it in place or
// fetches what is absent. pace, if not nil, is called before each block is read.
func (v *Version) Check(ctx context.Context, pace func(ctx context.Context, bytes int) error) error {
	return errPending
}

// SetAside durably copies what is left of the version to quarantine.
func (v *Version) SetAside(reason string) (quarantine.Item, error) {
	return quarantine.Item{}, errPending
}

// Retire says that the version need not survive a restart, except in its
// body. It may be recovered again until the next Tidy.
func (v *Version) Retire() {}
