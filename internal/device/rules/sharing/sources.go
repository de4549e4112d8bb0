package sharing

import (
	"hash/maphash"
	"iter"
	"maps"
	"path"
	"strings"

	"vouch/internal/device/rules/ignore"
)

const (
	// maxFacts is how many directories and names are remembered for one program or job. Past that, it may have opened any.
	maxFacts = 1 << 20
	// leastTerm is how many more are noted, at least, before one that has ended is forgotten.
	leastTerm = 4096
)

// Member is a program. Those of one pipeline or script have the same job, which is zero if it is not known.
type Member interface {
	comparable
	Job() uint64
	IsShell() bool
}

// Sources are the ignored files that programs have opened. What a program
// writes beside one under a working name may well hold the same text.
type Sources[Program Member, Directory comparable] struct {
	running iter.Seq[Program]
	seed    maphash.Seed
	byOwner map[owner[Program]]*facts
	left    int // Of this term.
}

// owner is a program or a job. What one opens never displaces what another has.
type owner[Program comparable] struct {
	program Program
	job     uint64
}

type facts struct {
	sums     map[uint64]struct{} // Of sources.
	isRecent bool                // It has opened one, or been seen to run, in this term.
}

// source has a program or a job, and a directory, a name, both or neither.
type source[Program, Directory comparable] struct {
	program   Program
	job       uint64
	directory Directory
	name      string
	byCommand bool // It stands for those of a job that are no shells.
}

// NewSources returns an empty set. running yields the programs that are not known to have ended.
func NewSources[Program Member, Directory comparable](running iter.Seq[Program]) *Sources[Program, Directory] {
	return &Sources[Program, Directory]{running: running, seed: maphash.MakeSeed(), byOwner: map[owner[Program]]*facts{}, left: leastTerm}
}

func (s *Sources[Program, Directory]) add(from source[Program, Directory]) {
	by := owner[Program]{from.program, from.job}
	if s.byOwner[by] == nil {
		s.byOwner[by] = &facts{sums: map[uint64]struct{}{}}
	}
	f := s.byOwner[by]
	if f.isRecent = true; len(f.sums) < maxFacts {
		f.sums[maphash.Comparable(s.seed, from)] = struct{}{}
	}
	if s.left--; s.left == 0 {
		s.endTerm()
	}
}

func (s *Sources[Program, Directory]) has(from source[Program, Directory]) bool {
	f := s.byOwner[owner[Program]{from.program, from.job}]
	if f == nil {
		return false
	}
	_, has := f.sums[maphash.Comparable(s.seed, from)]
	return has || len(f.sums) == maxFacts
}

// endTerm forgets those that ended before it began. Their last saves have been judged since.
func (s *Sources[Program, Directory]) endTerm() {
	maps.DeleteFunc(s.byOwner, func(_ owner[Program], f *facts) bool { return !f.isRecent })
	for _, f := range s.byOwner {
		f.isRecent = false
	}
	s.left = leastTerm
	for p := range s.running {
		s.left++
		for _, by := range []owner[Program]{{program: p}, {job: p.Job()}} {
			if f := s.byOwner[by]; f != nil {
				f.isRecent = true
			}
		}
	}
}

// Note records that a program has opened an ignored file, and reports whether that counts. Locks and swap files, which every folder ignores, do not.
func (s *Sources[Program, Directory]) Note(p Program, in Directory, name string) (counts bool) {
	if defaults := (*ignore.Rules)(nil); defaults.Match(name, false) {
		return false
	}
	type from = source[Program, Directory]
	s.add(from{program: p, name: name})
	s.add(from{program: p, directory: in, name: name})
	if job := p.Job(); job != 0 {
		s.add(from{job: job, directory: in, name: name})
		s.add(from{job: job, name: name})
	}
	s.NoteUnnamed(p, in, false)
	return true
}

// NoteUnnamed is Note for a file whose name is not known. isJobs says that another program of its job opened that.
func (s *Sources[Program, Directory]) NoteUnnamed(p Program, in Directory, isJobs bool) {
	type from = source[Program, Directory]
	if !isJobs {
		s.add(from{program: p})
		s.add(from{program: p, directory: in})
	}
	s.NoteOfJob(p.Job(), in, isJobs || !p.IsShell())
}

// NoteOfJob is that where only the job is known. byCommand says that the program was no shell.
func (s *Sources[Program, Directory]) NoteOfJob(job uint64, in Directory, byCommand bool) {
	type from = source[Program, Directory]
	if job != 0 {
		if s.add(from{job: job, directory: in}); byCommand {
			s.add(from{job: job, byCommand: true})
		}
	}
}

// MayFeed reports whether what a program writes under any name may be the new text of an ignored file. Most
// programs that stay open one somewhere, such as a cache, so another directory counts only for one that has ended.
func (s *Sources[Program, Directory]) MayFeed(p Program, in Directory, hasEnded bool) bool {
	type from = source[Program, Directory]
	return s.has(from{program: p, directory: in}) || s.has(from{job: p.Job(), directory: in}) ||
		hasEnded && s.has(from{program: p})
}

// OnlyInherits reports a program that knows an ignored file only through its shell, which has read settings such as .env.
func (s *Sources[Program, Directory]) OnlyInherits(p Program) bool {
	type from = source[Program, Directory]
	return !s.has(from{program: p}) && !s.has(from{job: p.Job(), byCommand: true})
}

// HasOpened reports whether a program, or its job, has opened an ignored file of this name.
func (s *Sources[Program, Directory]) HasOpened(p Program, name string) bool {
	type from = source[Program, Directory]
	return name != "" && (s.has(from{program: p, name: name}) || s.has(from{job: p.Job(), name: name}))
}

// Written is a new file.
type Written struct {
	Name        string
	IsUnique    bool // Its name was drawn at random, as by mkstemp.
	HasNamesake bool // It is named as the backup or working copy of another file, which exists.
}

// Explain reports whether a file that a program writes is taken for a working copy of an ignored one. The
// more plainly its name says that it is a working copy, the farther from it the ignored file may have been opened.
func (s *Sources[Program, Directory]) Explain(p Program, in Directory, w Written) bool {
	type from = source[Program, Directory]
	opened, job := s.has, p.Job()
	if opened(from{program: p}) || opened(from{job: job, directory: in}) {
		parts := numbered.FindStringSubmatch(w.Name)
		if scratch.MatchString(w.Name) ||
			parts != nil && (opened(from{program: p, directory: in, name: parts[1]}) || opened(from{job: job, directory: in, name: parts[1]})) {
			return true
		}
	}
	original := Original(w.Name)
	if w.HasNamesake || !w.IsUnique && original == "" {
		return false
	}
	// A shell reads settings, and then writes results such as prices_new. Editors put the whole path in a backup's name.
	isResult := p.IsShell() && strings.IndexAny(w.Name[len(original):], "_-") == 0
	return !isResult && opened(from{program: p, directory: in}) || s.HasOpened(p, original[strings.LastIndexAny(original, "%!")+1:])
}

// IsDrawnFor reports whether a unique name is a document's with a random ending, as rsync's .NAME.a8Kq2z is.
// A document's name has an extension, which is not a working copy's.
func IsDrawnFor(unique, name string) bool {
	dot, extension := strings.LastIndexByte(unique, '.'), path.Ext(name)
	return dot > 0 && strings.TrimPrefix(unique[:dot], ".") == strings.TrimPrefix(name, ".") &&
		extension != "" && extension != name && !Temporary(extension) && Original(name) == "" && !numbered.MatchString(name)
}
