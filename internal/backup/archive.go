// Package backup copies a running cluster into a directory, and from there into a new cluster.
//
// A directory of backups, or archive, holds:
//
//	vouch-backup.json  {"format": 1}
//	backups/NUMBER     one finished backup: a Manifest as JSON, then a line with the BLAKE3 hash of that
//	groups/ID/         one Raft group's pages and blocks, stored as a block server does (package pack)
//	groups/spare       empty, with room set aside for dropping backups
//
// A backup of a group is every key and value of its state at one instant, cut into pages (package pages),
// and every block that this state retains. Pages are stored like blocks, in folder 0, so backups share
// all that has not changed. A list is itself a page, with an entry for each of a run of pages:
//
//	manifest → hashes of lists → first keys and hashes of pages → keys and values → blocks
//
// A manifest is written last and removed first, so whatever is interrupted leaves only spare data.
package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"vouch/internal/config"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	format      = 1
	labelFile   = "vouch-backup.json"
	manifestDir = "backups"
	groupDir    = "groups"
)

type label struct {
	Format int `json:"format"`
}

// Manifest describes one backup.
type Manifest struct {
	Number  int       `json:"number"`
	Cluster []byte    `json:"cluster"` // Its first authority's public key.
	Began   time.Time `json:"began"`   // It has everything that was acknowledged by then.
	Ended   time.Time `json:"ended"`
	Added   uint64    `json:"added_bytes"`
	Lost    uint64    `json:"lost_blocks"` // Retained, but the cluster had no good copy.
	Groups  []Group   `json:"groups"`      // By id.

	Hash wire.Hash `json:"-"`
}

// Group is one group's state in a backup.
type Group struct {
	Lists []byte `json:"lists"` // Hashes, joined.
	Mark  []byte `json:"mark"`  // As in wire.ExportReply.
}

// Archive is a directory of backups.
type Archive struct {
	dir  string
	lock *flock.Flock
}

// Open takes an archive for this process alone. Close it afterwards.
func Open(dir string) (*Archive, error) { return open(dir, false) }

// Create is Open, but begins an archive if dir is absent or empty.
func Create(dir string) (*Archive, error) {
	if err := config.CheckDirectory("the backup", dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return open(dir, true)
}

// Peek is Open for reading manifests, which needs no lock.
func Peek(dir string) (*Archive, error) {
	a := &Archive{dir: dir}
	return a, a.readLabel()
}

func open(dir string, create bool) (*Archive, error) {
	a := &Archive{dir: dir, lock: flock.New(dir, flock.SetFlag(os.O_RDONLY))}
	if locked, err := a.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another command is using the backups in %s", dir)
	}
	var err error
	if create {
		err = a.begin()
	}
	if err == nil {
		err = a.readLabel()
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Archive) begin() error {
	names, err := os.ReadDir(a.dir)
	if err != nil || slices.ContainsFunc(names, func(e fs.DirEntry) bool { return e.Name() != "lost+found" && !isTemporary(e) }) {
		return err
	}
	text, _ := json.Marshal(label{format}) // Cannot fail: plain fields only.
	return disk.WritePrivateFile(filepath.Join(a.dir, labelFile), text)
}

func isTemporary(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), "."+labelFile) }

func (a *Archive) readLabel() error {
	var found label
	path := filepath.Join(a.dir, labelFile)
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is not a directory of backups: it has no %s. A first backup needs an empty directory", a.dir, labelFile)
	case err != nil:
		return err
	case json.Unmarshal(text, &found) != nil:
		return fmt.Errorf(`%s is damaged. This build writes only {"format": %d} there`, path, format)
	case found.Format != format:
		return fmt.Errorf("%s: format %d is not one that this build reads", path, found.Format)
	}
	return nil
}

// Close lets other commands use the archive.
func (a *Archive) Close() error { return a.lock.Close() }

// Numbers lists the finished backups, oldest first.
func (a *Archive) Numbers() (numbers []int, _ error) {
	names, err := os.ReadDir(filepath.Join(a.dir, manifestDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if number, err := strconv.Atoi(name.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func (a *Archive) manifestPath(number int) string {
	return filepath.Join(a.dir, manifestDir, strconv.Itoa(number))
}

// Manifest reads a backup's manifest, or the newest for zero.
func (a *Archive) Manifest(number int) (*Manifest, error) {
	numbers, err := a.Numbers()
	if err != nil {
		return nil, err
	} else if len(numbers) == 0 {
		return nil, fmt.Errorf("%s holds no finished backup", a.dir)
	} else if number = cmp.Or(number, slices.Max(numbers)); !slices.Contains(numbers, number) {
		return nil, fmt.Errorf("%s has no backup %d", a.dir, number)
	}
	text, err := os.ReadFile(a.manifestPath(number))
	if err != nil {
		return nil, err
	}
	body, sum, _ := bytes.Cut(text, []byte("\n"))
	m := &Manifest{Hash: wire.Sum(body)}
	if string(sum) != m.Hash.String()+"\n" || json.Unmarshal(body, m) != nil || m.Number != number {
		return nil, fmt.Errorf("%s is damaged", a.manifestPath(number))
	}
	return m, nil
}

func (a *Archive) saveManifest(m *Manifest) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	m.Hash = wire.Sum(body)
	dir, err := a.subdirectory(manifestDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return disk.WritePrivateFile(a.manifestPath(m.Number), fmt.Appendf(body, "\n%s\n", m.Hash))
}

// subdirectory opens a directory, which it first makes durably if need be.
func (a *Archive) subdirectory(names ...string) (*disk.Dir, error) {
	dir, err := disk.Open(a.dir)
	for _, name := range names {
		if err != nil {
			break
		}
		parent := dir
		if err = parent.Mkdir(name, 0o700); err == nil || errors.Is(err, fs.ErrExist) {
			err = parent.SyncDir(".")
		}
		if err = errors.Join(err, parent.Close()); err == nil {
			dir, err = disk.Open(parent.Path(name))
		}
	}
	return dir, err
}
