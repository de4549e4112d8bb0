// Package quarantine keeps the bytes that a device set aside, as plain files.
// Nothing leaves it except through Drop.
//
//	quarantine/ID/about.json   what it was, why it is here, and the sum of its bytes
//	quarantine/ID/kept.EXT     the bytes
//	quarantine/ID/unfinished   a copy under way, which is no item yet
//
// The directory is the only state, so an item whose description was lost is still listed.
package quarantine

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"vouch/internal/clock"
	"vouch/internal/device/store/sectors"
	"vouch/internal/device/store/verdict"
	"vouch/internal/disk"
)

const (
	root           = "quarantine"
	aboutName      = "about.json"
	keptName       = "kept"
	unfinishedName = "unfinished"
	formatVersion  = 1
	maxExtension   = 16
	maxAboutBytes  = 1 << 20
)

// ErrNotFound means that no item has the given id.
var ErrNotFound = errors.New("no such item in quarantine")

// Item is one thing that was set aside.
type Item struct {
	ID       string    `json:"id"`
	Path     string    `json:"path"` // FOLDER/a/b.psd, by the folder's present name.
	Reason   string    `json:"reason"`
	File     string    `json:"file"` // The absolute path of the kept bytes.
	Size     int64     `json:"size"`
	Time     time.Time `json:"time"`
	Source   uint64    `json:"-"` // The id of the file that it came from, or zero.
	Folder   uint64    `json:"-"` // Likewise, of its folder.
	Homeless bool      `json:"-"` // The device does not have that folder, so the name in Path may be another's.
	Sum      Sum       `json:"-"`
}

type about struct {
	Version int       `json:"version"`
	Path    []byte    `json:"path"` // Names need not be UTF-8.
	Reason  string    `json:"reason"`
	Time    time.Time `json:"time"`
	Source  uint64    `json:"source,omitempty"`
	Folder  *uint64   `json:"folder,omitempty"` // Nil in an item of the sixth release or earlier, until Migrate.
	Sum     Sum       `json:"sum,omitempty"`
	Size    *int64    `json:"size,omitempty"` // Of a file from behind the mount, which its program may still be writing.
}

// Store is a device's quarantine. It is safe for concurrent use.
type Store struct {
	*shared
	folder, source uint64
}

type shared struct {
	disk  disk.FS
	clock clock.Clock

	mu      sync.Mutex
	random  io.Reader
	folders map[uint64]string // Their present names.

	changing   sync.Mutex // Held while an item is changed or dropped.
	lacksSpare atomic.Bool
}

// New returns the quarantine of the state directory that state is rooted at.
func New(state disk.FS, clk clock.Clock, random io.Reader) *Store {
	return &Store{shared: &shared{disk: state, clock: clk, random: random, folders: map[uint64]string{}}}
}

// From returns the same quarantine, but what is added through it has a file's id as its Source.
func (s *Store) From(file uint64) *Store { return &Store{s.shared, s.folder, file} }

// In is From for a folder. Without it, an item belongs to the folder that its path names as it is added.
func (s *Store) In(folder uint64) *Store { return &Store{s.shared, folder, s.source} }

// Keep adds an item whose bytes fill writes. It is durable on return.
func (s *Store) Keep(filePath, reason string, fill func(disk.File) error) (Item, error) {
	return s.KeepWithNote(filePath, reason, func(file disk.File) (string, error) { return "", fill(file) })
}

// KeepWithNote is Keep for a fill that may find something to add to the reason.
func (s *Store) KeepWithNote(filePath, reason string, fill func(disk.File) (note string, _ error)) (Item, error) {
	described := s.about(filePath, reason)
	return s.add(described, s.disk.Rename, func(dir string) (string, error) {
		unfinished := path.Join(dir, unfinishedName)
		return unfinished, s.write(unfinished, os.O_CREATE, func(file disk.File) error {
			note, err := fill(file)
			described.Reason += note
			return err
		})
	})
}

// RemoveUnfinished frees the copies that a crash cut short, whose sources are still where they were. None may be under way.
func (s *Store) RemoveUnfinished() {
	entries, _ := s.disk.ReadDir(root)
	for _, entry := range entries {
		dir := path.Join(root, entry.Name())
		if _, err := s.disk.Lstat(path.Join(dir, unfinishedName)); err != nil {
			continue
		}
		if _, _, err := s.find(entry.Name()); errors.Is(err, ErrNotFound) {
			_ = s.removeTree(dir) // The next start tries again.
		}
	}
}

// Move adds the file, link or directory at source, a name in the state
// directory. It is durable on return. A file with another name is copied if there
// is room, since a write through that name would change the item.
func (s *Store) Move(filePath, reason, source string) (Item, error) {
	info, err := s.disk.Lstat(source)
	if err != nil {
		return Item{}, err
	}
	if info.Mode().IsRegular() && disk.StatOf(info).Links > 1 {
		item, err := s.Keep(filePath, reason, func(to disk.File) error { return sectors.Copy(to, s.disk, source) })
		if err == nil {
			return item, errors.Join(s.disk.Remove(source), s.disk.SyncDir(path.Dir(source)))
		} else if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, fs.ErrPermission) {
			return Item{}, err
		}
	}
	if info.Mode().IsRegular() {
		if err := s.syncBytes(source); err != nil {
			return Item{}, err
		}
	}
	described := s.about(filePath, reason)
	if strings.HasPrefix(reason, string(verdict.Rot)) {
		described.Size = new(info.Size())
	}
	return s.add(described, s.disk.Rename, func(string) (string, error) { return source, nil })
}

// syncBytes does what a rename does not. Bytes that the disk refuses are still better moved than left.
func (s *Store) syncBytes(name string) error {
	file, err := s.disk.OpenFile(name, os.O_RDONLY, 0)
	if err == nil {
		_, _ = file.Sync(), file.Close()
	} else if !disk.MayBeDamage(err) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// Amend durably writes more bytes to an item.
func (s *Store) Amend(id string, fill func(disk.File) error) error {
	kept, _, err := s.find(id)
	if err != nil {
		return err
	}
	if err := s.write(kept, 0, fill); err != nil {
		return err
	}
	return s.sumAgain(context.Background(), id)
}

// add makes an item of the bytes that source names, or first puts in the item's directory.
func (s *Store) add(described *about, place func(source, kept string) error, source func(dir string) (string, error)) (Item, error) {
	id, err := s.newID()
	if err != nil {
		return Item{}, err
	}
	dir := path.Join(root, id)
	kept := path.Join(dir, keptName)
	if extension := path.Ext(string(described.Path)); len(extension) <= maxExtension && utf8.ValidString(extension) {
		kept += extension
	}
	if err := s.mkdir(root); err != nil && !errors.Is(err, fs.ErrExist) {
		return Item{}, err
	}
	if err := s.mkdir(dir); err != nil {
		return Item{}, err
	}
	from, err := source(dir)
	if err == nil {
		described.Sum = s.sumOf(context.Background(), from, described.Reason)
		// The directory is durable before anything moves in, or a power cut could lose both.
		err = s.withSpare(func() error { return s.describe(path.Join(dir, aboutName), described) })
		if err = errors.Join(err, s.disk.SyncDir(dir), s.disk.SyncDir(root), s.disk.SyncDir(".")); err == nil {
			err = place(from, kept)
		}
	}
	if err != nil {
		// The source is still where it was. A copy that cannot be removed keeps its description.
		if err := s.disk.Remove(kept); err == nil || errors.Is(err, fs.ErrNotExist) {
			_ = s.removeTree(dir)
		}
		return Item{}, fmt.Errorf("quarantine %q: %w", described.Path, err)
	}
	if err := s.disk.SyncDir(dir); err != nil {
		return Item{}, err
	}
	return s.Get(id)
}

func (s *Store) mkdir(name string) error {
	return s.withSpare(func() error { return s.disk.Mkdir(name, 0o700) })
}

func (s *Store) newID() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var id [6]byte
	_, err := io.ReadFull(s.random, id[:])
	return hex.EncodeToString(id[:]), err
}

func (s *Store) about(filePath, reason string) *about {
	folder := cmp.Or(s.folder, s.folderOf(filePath))
	return &about{Version: formatVersion, Path: []byte(filePath), Reason: reason, Time: s.clock(), Source: s.source, Folder: &folder}
}

func (s *Store) describe(name string, described *about) error {
	return s.write(name, os.O_CREATE|os.O_TRUNC, func(file disk.File) error {
		return json.NewEncoder(io.NewOffsetWriter(file, 0)).Encode(described)
	})
}

// redescribe replaces an item's description in one step.
func (s *Store) redescribe(id string, change func(*about)) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	described, err := s.readAbout(id)
	if err != nil || described.Version != formatVersion {
		return err
	}
	change(&described)
	dir := path.Join(root, id)
	next := path.Join(dir, aboutName+".next")
	if err := s.withSpare(func() error { return s.describe(next, &described) }); err != nil {
		return err
	}
	return errors.Join(s.disk.Rename(next, path.Join(dir, aboutName)), s.disk.SyncDir(dir))
}

func (s *Store) write(name string, flag int, fill func(disk.File) error) error {
	file, err := s.disk.OpenFile(name, os.O_RDWR|flag, 0o600)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// find returns the name of an item's bytes. A crash can leave a directory with none.
func (s *Store) find(id string) (string, fs.FileInfo, error) {
	if _, err := hex.DecodeString(id); err != nil || id == "" {
		return "", nil, fmt.Errorf("%q: %w", id, ErrNotFound)
	}
	entries, err := s.disk.ReadDir(path.Join(root, id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), keptName) {
			kept := path.Join(root, id, entry.Name())
			info, err := s.disk.Lstat(kept)
			return kept, info, err
		}
	}
	return "", nil, fmt.Errorf("%q: %w", id, ErrNotFound)
}

// Get describes one item.
func (s *Store) Get(id string) (Item, error) {
	kept, info, err := s.find(id)
	if err != nil {
		return Item{}, err
	}
	described, err := s.readAbout(id)
	if err != nil || described.Version != formatVersion {
		described = about{Reason: "its description is unreadable"}
	}
	item := Item{
		ID: id, Path: string(described.Path), Reason: described.Reason, File: s.disk.Path(kept), Size: info.Size(),
		Time: described.Time, Source: described.Source, Sum: described.Sum,
	}
	if described.Size != nil && *described.Size < item.Size { // Rot adds no bytes.
		item.Sum = ""
	}
	if described.Folder != nil {
		item.Folder = *described.Folder
	}
	return s.underPresentName(item), nil
}

func (s *Store) readAbout(id string) (about, error) {
	var described about
	file, err := s.disk.OpenFile(path.Join(root, id, aboutName), os.O_RDONLY, 0)
	if err != nil {
		return described, err
	}
	err = json.NewDecoder(io.NewSectionReader(file, 0, maxAboutBytes)).Decode(&described)
	return described, errors.Join(err, file.Close())
}

// List returns every item, oldest first.
func (s *Store) List() ([]Item, error) {
	entries, err := s.disk.ReadDir(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	items := []Item{}
	for _, entry := range entries {
		item, err := s.Get(entry.Name())
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	slices.SortStableFunc(items, func(a, b Item) int { return a.Time.Compare(b.Time) })
	return items, nil
}

// Open opens an item's bytes for reading. To restore it, save them through the mount.
func (s *Store) Open(id string) (disk.File, error) {
	kept, _, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return s.disk.OpenFile(kept, os.O_RDONLY, 0)
}

// Drop deletes an item for good. Only a person asks for this.
func (s *Store) Drop(id string) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if _, _, err := s.find(id); err != nil {
		return err
	}
	if err := s.removeTree(path.Join(root, id)); err != nil {
		return err
	}
	if s.lacksSpare.Load() {
		defer s.KeepSpare()
	}
	return s.disk.SyncDir(root)
}

// DropAll is Drop for each item that matches.
func (s *Store) DropAll(matches func(Item) bool) error {
	items, err := s.List()
	for _, item := range items {
		if matches(item) {
			err = errors.Join(err, s.Drop(item.ID))
		}
	}
	return err
}

func (s *Store) removeTree(dir string) error {
	entries, err := s.disk.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		remove := s.disk.Remove
		if entry.IsDir() {
			remove = s.removeTree
		}
		if err := remove(path.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	return s.disk.Remove(dir)
}
