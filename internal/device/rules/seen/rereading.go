package seen

import (
	"path"
	"regexp"
	"strings"
	"time"
)

// maxGlance is more than a program reads to tell a file's type.
const maxGlance = 128 << 10

// Rereading is a stale program's open file. Editors also open a file to lock it,
// to back it up or to save it, so only what is read counts, and only if it is not for a backup.
type Rereading struct {
	program         *Program
	target          Target
	name            string
	size            int64
	known           Record // Before the open.
	readTo, askedTo int64  // The furthest end of any read, and of one that was surely the program's own.
	readAt          int64
	isBackup        bool
	hasFailed       bool
	// HoldsOld says that its program still has the replaced revision open for writing, as an editor in mid-save does.
	HoldsOld bool
}

// Reread follows an open of a target on which p is stale. name is the last in its path.
func (p *Program) Reread(t Target, name string, size int64) *Rereading {
	p.table.noteShown(t)
	return &Rereading{program: p, target: t, name: name, size: size, known: p.Known(t)}
}

// Reach hears where a read of a version ended. One into the kernel's cache may be filling a mapping.
func (r *Rereading) Reach(read Version, end int64, intoCache bool) {
	if r.isBackup || !r.isGlance(r.askedTo) || read != r.target.Version {
		return
	}
	if r.isBackup = r.readTo == 0 && r.hasBackupOpen(); r.isBackup {
		return
	}
	if r.readTo = max(r.readTo, end); !intoCache {
		r.askedTo = max(r.askedTo, end)
	}
	r.record()
}

// NoteMappedWrite takes back the reads into the cache: the kernel reads each page of a mapping before it is written.
func (r *Rereading) NoteMappedWrite() {
	if !r.isBackup && r.askedTo < r.readTo {
		r.program.Unread(r.target, r.known)
		r.readTo = r.askedTo
		r.record()
	}
}

// NoteFailure takes the reading back: a program that could not read on keeps the text that it had. Only a read to the end counts after that.
func (r *Rereading) NoteFailure() {
	if !r.isBackup && !r.isGlance(r.readTo) {
		r.program.FailToRead(r.target, Name{})
		r.program.Unread(r.target, r.known)
		r.program.Glance(r.target)
	}
	r.hasFailed, r.readTo, r.askedTo = true, 0, 0
}

// NoteLack follows NoteFailure. The program's record keeps what it knew, so its failure has a second, as in keepUnread.
func (r *Rereading) NoteLack(name Name) {
	if !r.isBackup {
		r.program.FailToLearn(^r.target.File, name)
	}
}

// NoteSave hears of a save of another file. If that is the program's copy of the target, it was read only for that.
func (r *Rereading) NoteSave(author *Program, content Sum) {
	if !r.isBackup && author == r.program && content == r.target.Content {
		r.isBackup = true
		r.program.Unread(r.target, r.known)
	}
}

func (r *Rereading) isGlance(end int64) bool {
	return end < r.size && (end <= maxGlance || r.hasFailed)
}

func (r *Rereading) record() {
	switch {
	case r.readTo == 0:
	case r.isGlance(r.readTo):
		r.program.Glance(r.target)
	default:
		if r.program.Read(r.target); r.HoldsOld || r.program.outlet() == hidden { // It may have been for a backup, so its save is marked.
			r.program.Glance(r.target)
		}
		if r.program.info.BacksUp && len(r.program.info.streams()) == 0 {
			r.program.lastRead, r.readAt = r, r.program.table.now()
		}
	}
}

// backupTime is more than passes between an editor's backup and its save, and less than a person takes to reload and save.
const backupTime = int64(time.Second)

// BeginChange runs before p's change to a file is judged. A hidden editor does not show where it sends
// what it reads, so a reading that its save follows at once is taken back: it may have been for a backup.
func (p *Program) BeginChange(file uint64) {
	if r := p.lastRead; r != nil && r.target.File == file {
		if p.lastRead = nil; p.table.now()-r.readAt < backupTime {
			r.isBackup = true
			p.Unread(r.target, r.known)
		}
	}
}

// backupEnding follows a file's name in that of its backup, perhaps with a number or a time.
var backupEnding = regexp.MustCompile(`(?i)^[^a-z]*(~|bak|backup|old|orig)[^a-z]*$`)

// hasBackupOpen finds a backup that is made outside the folder, where no save is heard of.
func (r *Rereading) hasBackupOpen() bool {
	for _, open := range r.program.info.descriptors() {
		name := path.Base(open)
		for _, start := range []string{r.name, strings.TrimSuffix(r.name, path.Ext(r.name))} {
			if at := strings.LastIndex(name, start); at >= 0 && name != r.name && backupEnding.MatchString(name[at+len(start):]) {
				return true
			}
		}
	}
	return false
}
