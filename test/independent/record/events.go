// Package record holds what applications and commands sent and got back, and
// the faults that were injected meanwhile.
package record

import (
	"path"
	"slices"
	"strings"
	"time"

	"vouch/test/independent/content"
)

// Event is one line of a record. It has one of the pointers, or none if it
// only shows that its node's recorder was alive.
type Event struct {
	Node  string
	Start time.Time
	// End is zero in the line written before a save or a fault. A second line
	// with the same Node and Start follows, if the writer lives that long.
	End time.Time `json:",omitzero"`
	Err string    `json:",omitempty"`

	Save    *Save    `json:",omitempty"`
	Read    *Read    `json:",omitempty"`
	Fault   *Fault   `json:",omitempty"`
	Command *Command `json:",omitempty"`
	Claim   *Claim   `json:",omitempty"`
	Final   *Final   `json:",omitempty"`
	Exit    *Exit    `json:",omitempty"`
}

// Pattern is a way to change a file.
type Pattern string

// The patterns. Those up to Accept write content.
const (
	Overwrite Pattern = "overwrite" // create or truncate, then write
	Replace   Pattern = "replace"   // write a temporary file, and rename it over
	MoveAway  Pattern = "move-away" // rename to a backup, create, remove the backup
	Swap      Pattern = "swap"      // write a temporary file, exchange the two, remove the old one
	InPlace   Pattern = "in-place"
	Punch     Pattern = "punch" // write in place, and make a hole of the first half of what precedes
	Append    Pattern = "append"
	Mapped    Pattern = "mapped"
	Shorten   Pattern = "shorten" // write in place, and cut off what follows
	Accept    Pattern = "accept"  // vouch accept, of the killed save with the same ID
	Rename    Pattern = "rename"
	Delete    Pattern = "delete"
)

// InPlace reports whether the pattern changes a part of the file that is there.
func (p Pattern) InPlace() bool {
	return slices.Contains([]Pattern{InPlace, Punch, Mapped, Shorten, Append}, p)
}

// Save is one change, by a process that first read the file.
type Save struct {
	ID      uint64
	Program uint64 // the same for all that one process saves
	Path    string // within the folder
	Pattern Pattern
	Fsync   bool
	Killed  bool          // the process kills itself before it closes the file
	Opened  time.Time     // when it began to read
	Base    content.Shape // what it read, or last saved
	Result  content.Shape // the whole file if it finishes; Absent for Rename and Delete
}

// Read is a whole file, read through one handle.
type Read struct {
	Path    string
	Shape   content.Shape
	Draft   bool   `json:",omitempty"` // an unfinished save may be held here
	Program uint64 `json:",omitempty"` // if it reads in order to save
}

// Exit is a program's normal end.
type Exit struct{ Program uint64 }

// FaultKind is what was done to a node, or befell it.
type FaultKind string

// The faults. The last two are noticed and not injected.
const (
	Start     FaultKind = "start" // a device's first, until it takes commands
	Kill      FaultKind = "kill"
	Pause     FaultKind = "pause"
	CutOff    FaultKind = "cut-off"
	Rot       FaultKind = "rot"
	Stray     FaultKind = "stray"
	Unlink    FaultKind = "unlink" // of a name under STATE/files, whose bytes stay in the store
	OldDisk   FaultKind = "old-disk"
	EmptyDisk FaultKind = "empty-disk"
	OldIndex  FaultKind = "old-index"
	NoIndex   FaultKind = "no-index"
	RotIndex  FaultKind = "rot-index"
	PowerCut  FaultKind = "power-cut"
	Partition FaultKind = "partition"
	FullDisk  FaultKind = "full-disk"
	DeadDisk  FaultKind = "dead-disk" // it drops what was not synced and fails every call, until a restart
	LostPart  FaultKind = "lost-part" // of a state directory, and with it perhaps unsent bytes
	Throttle  FaultKind = "throttle"  // the process runs for a small part of the time
	Narrow    FaultKind = "narrow"    // its link is slow, with a long queue
	Frozen    FaultKind = "frozen"    // within a Pause, the time for which the process was surely stopped
	Join      FaultKind = "join"      // a new server is added
	Retire    FaultKind = "retire"    // and is drained and removed
	Dead      FaultKind = "dead"      // or is lost with its disk, and removed
	Starved   FaultKind = "starved"   // the machine did not run the recorder for a second
	Died      FaultKind = "died"      // the node exited by itself
)

// Details of faults.
const (
	IndexAndDrafts = "index drafts" // an OldIndex that brings its drafts with it
	BackedUp       = "backed up"    // a Kill after which the state is copied, for old disks and indexes
	WholeZone      = "whole zone"   // it befalls every server there
)

// Fault lasts until its node serves again.
type Fault struct {
	Kind   FaultKind
	Server bool   `json:",omitempty"`
	Zone   string `json:",omitempty"` // a server's, if the cluster has zones
	Path   string `json:",omitempty"` // for Rot, Stray and Unlink on a device
	Detail string `json:",omitempty"`
}

// Topic is a part of the manual that a story plays.
type Topic string

// The topics.
const (
	History     Topic = "log, cat, restore and rewind"
	Collisions  Topic = "colliding changes end as documented"
	Drafts      Topic = "drafts are torn or held as documented"
	OnDemand    Topic = "files on demand"
	Attributes  Topic = "attributes, links, names and limits"
	Permissions Topic = "readers, members and tokens"
	Damage      Topic = "damage is repaired and reported"
	Databases   Topic = "SQLite's journals hold their database"
	Unaided     Topic = "changes arrive with no wait, in a burst too"
	Revocation  Topic = "a revoked device is cut off in 5 s"
	Sites       Topic = "neighbours give only to members"
	People      Topic = "access ends in 5 s"
	Disasters   Topic = "lost metadata disks are recovered from"
	Browsers    Topic = "an upload is a save"
	Shares      Topic = "a share spreads only whole saves"
	Past        Topic = "the past reads as it was"
	LargeFiles  Topic = "a large file outlasts crashes and rot"
	Vault       Topic = "the vault brings everything back"
	Outputs     Topic = "declared outputs are replaced freely"
	Transfers   Topic = "transfers resume, and cost what changed"
	Names       Topic = "names on demand are never wrong"
)

// Claim is what the manual says that a story's user will find, and what they found.
type Claim struct {
	Topic           Topic
	What, Want, Got string
}

// Command is a vouch command and its answer.
type Command struct {
	Name       string
	Path       string        `json:",omitempty"`
	Flags      string        `json:",omitempty"`
	Revision   string        `json:",omitempty"`
	Shape      content.Shape `json:",omitempty"`
	Log        []Revision    `json:",omitempty"`
	Status     *Status       `json:",omitempty"`
	Quarantine []Item        `json:",omitempty"`
	Fsck       *Fsck         `json:",omitempty"`
}

// Revision is an entry of vouch log.
type Revision struct {
	Revision, Parent, Device, Path string
	Time                           time.Time
	Deleted                        bool
}

// Status is the answer of vouch status.
type Status struct {
	Connected           bool
	Pending, Held, Open int
	Site                string                      `json:",omitempty"`
	Received            struct{ Servers, Site int } // bytes of content
	Problems            []Problem                   `json:",omitempty"`
}

// Problem is a file that vouch status draws attention to.
type Problem struct{ Path, Message string }

// Item is an entry of vouch quarantine list, with the shape of its kept bytes.
type Item struct {
	ID, Path, Reason, File string
	Time                   time.Time
	Shape                  content.Shape
}

// Fsck is the answer of vouch admin fsck.
type Fsck struct {
	Blocks, Missing, Corrupt int
	UnderReplicated          int `json:"under_replicated"`
	Unreachable              []string
}

// Final is a device's state once all load and faults have ended.
type Final struct {
	Long         bool // the run was a long one
	Log          []Revision
	Doubts       map[string]string        // the reason for each marked revision
	Mount, Plain map[string]content.Shape // by last name: through the mount, and under STATE/files
	Paths        []string                 // everything in the mount
	Status       Status
	Stories      map[string]string // the stories' folders, by path
}

// Listing gives each last name one shape. Several files of one name give a shape that no save has.
func Listing(files map[string][]content.Shape) map[string]content.Shape {
	listing := map[string]content.Shape{}
	for name, shapes := range files {
		for _, shape := range slices.Sorted(slices.Values(shapes)) {
			listing[name] += shape
		}
	}
	return listing
}

// Folder is the folder that the load runs in.
const Folder = "shared"

// Office is the node that plays the stories.
const Office = "office"

// Extensions of the files that a save passes through, and of a renamed file.
const (
	TemporaryMark = ".tmp"
	BackupMark    = ".bak"
	RenamedMark   = ".moved"
)

// Names in the tree that devices rearrange start with these. A leaf is known
// by its last name alone, wherever it has moved.
const (
	DirectoryPrefix = "directory"
	LeafPrefix      = "leaf"
)

// IsLeaf reports whether name is a file in that tree.
func IsLeaf(name string) bool { return strings.HasPrefix(path.Base(name), LeafPrefix) }

// IsDirectory reports whether name is a directory.
func IsDirectory(name string) bool { return strings.HasPrefix(path.Base(name), DirectoryPrefix) }

// Family is the part of a name that a file shares with its temporary files,
// backups, conflict copies and later names.
func Family(name string) string {
	name, _, _ = strings.Cut(path.Base(name), ".")
	name, _, _ = strings.Cut(name, " ")
	return name
}
