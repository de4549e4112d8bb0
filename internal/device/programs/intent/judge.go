// Package intent judges what programs do to a device's files: whether a save is finished, stale, private or made from a held file.
//
// It is a part of the core, as package tree describes. The core tells it of each call, and acts on its verdicts.
// The rules themselves are pure, in packages finished, seen, held and settle. Here they meet the files and the running programs.
// Methods need the core locked. Those that may unlock it meanwhile say so.
package intent

import (
	"io"
	"iter"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/clock"
	"vouch/internal/device/programs/aftermath"
	"vouch/internal/device/programs/seenfile"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/index"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/sync/outputs"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
)

// Core is what a Judge needs of the device.
type Core interface {
	tree.Host
	OpenFiles
	// Unlocked ends the transaction, runs work, and begins another.
	Unlocked(work func())
	// EndOfCopy returns the last revision of the conflict copy whose bytes a file shows, or nil.
	EndOfCopy(tree.Key) []byte
	ConflictCopies(*tree.Folder) []tree.File
	// IsOvertaken reports one whose original may have had a colleague's save since.
	IsOvertaken(tree.File) bool
	// HasShownFallback reports a file whose last whole revision has been listed beside it.
	HasShownFallback(tree.Key) bool
	IsCompanion(tree.Key) bool

	// SetOrigin records the colleague's content that a file's save is built on, and when that arrived.
	SetOrigin(k tree.Key, builtOn seen.Sum, arrivedNs int64)
	SetIgnored(k tree.Key, ignored bool)
	// Annotate changes what only this device knows of a file's last save.
	Annotate(tree.Key, func(*entry.Stored))
	// UndoDeletion brings a file back, if its deletion has yet to be queued.
	UndoDeletion(tree.Key)
	// Marker returns what marks an inode's last save in a later transaction, or takes a reason back.
	Marker(Inode) func(reason string, holds bool)
}

// OpenFiles is the inodes that are in use.
type OpenFiles interface {
	// InodeOf returns nil if an entry's is not.
	InodeOf(tree.Key) Inode
	// Drafts yields those that have one.
	Drafts() iter.Seq[Inode]
	Handles() iter.Seq[*Handle]
	// Awaited yields the released handles whose programs' fate is not known yet.
	Awaited() iter.Seq[*Handle]
	// BytesToCheck reads a draft, with the core unlocked.
	BytesToCheck(Inode) io.ReaderAt
	// HasHotJournal reports a draft that is incomplete without a journal.
	HasHotJournal(Inode) bool
}

// Tables are a Judge's in the index.
type Tables struct{ Views, HasRun, Arrived, Evidence, Consumed, Swaps tree.Table }

// Config is what a Judge is made of.
type Config struct {
	Core      Core
	Rules     *ignorefiles.Book
	Aftermath *aftermath.Watch
	Index     *index.Index
	Tables    Tables
	Remote    InputsRemote
	Homes     seenfile.Homes
	Processes vfs.Processes
	Self      Process // The client's own, or zero.
	Device    string
	Clock     clock.Clock
	Stopwatch clock.Clock
}

// Process is as in package vfs.
type Process = vfs.Process

// Judge is all that a device knows of its programs.
type Judge struct {
	cfg     Config
	core    Core
	rules   *ignorefiles.Book
	outputs *outputs.Lists

	knowledge
	privacy
	taint
	office
	jobs
	hosting
	swaps
	misled   finished.Errors
	consumed Inputs
}

// New returns a Judge, of which nothing may be asked about programs before Load.
func New(cfg Config) *Judge {
	j := &Judge{cfg: cfg, core: cfg.Core, rules: cfg.Rules, privacy: newPrivacy(), office: newOffice(), jobs: newJobs(), hosting: newHosting(cfg), misled: finished.Errors{}}
	j.outputs = outputs.New(cfg.Core)
	j.taint = j.newTaint()
	j.consumed = Inputs{Host: cfg.Core, Index: cfg.Index, Table: cfg.Tables.Consumed, Remote: cfg.Remote}
	return j
}

// Program returns the program that a process is.
func (j *Judge) Program(p Process) *seen.Program { return j.seen.Program(p) }

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	lru, _ := simplelru.NewLRU[K, V](size, nil) // It only fails for a bad size.
	return lru
}

func (j *Judge) statusOf(p Process) finished.Status {
	watch := j.cfg.Processes.Watch(p)
	defer watch.Close()
	return watch.Status()
}
