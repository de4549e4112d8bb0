package sharing

import (
	"path"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/ignore"
)

// maxSources is how many directories and names are remembered, for all programs together.
const maxSources = 4096

// Member is a program. Those of one pipeline or script have the same job, which is zero if it is not known.
type Member interface {
	comparable
	Job() uint64
	IsShell() bool
}

// Sources are the ignored files that programs have lately opened. What a program
// writes beside one under a working name may well hold the same text.
type Sources[Program Member, Directory comparable] struct {
	opened *simplelru.LRU[source[Program, Directory], struct{}]
}

// source has a program or a job, and a directory, a name, both or neither.
type source[Program, Directory comparable] struct {
	program   Program
	job       uint64
	directory Directory
	name      string
	byCommand bool // It stands for those of a job that are no shells.
}

// NewSources returns an empty set.
func NewSources[Program Member, Directory comparable]() *Sources[Program, Directory] {
	opened, _ := simplelru.NewLRU[source[Program, Directory], struct{}](maxSources, nil) // It only fails for a bad size.
	return &Sources[Program, Directory]{opened}
}

// Note records that a program has opened an ignored file. Locks and swap files, which every folder ignores, do not count.
func (s *Sources[Program, Directory]) Note(p Program, in Directory, name string) {
	if defaults := (*ignore.Rules)(nil); !defaults.Match(name, false) {
		s.opened.Add(source[Program, Directory]{program: p}, struct{}{})
		s.opened.Add(source[Program, Directory]{program: p, directory: in}, struct{}{})
		s.opened.Add(source[Program, Directory]{program: p, name: name}, struct{}{})
		s.opened.Add(source[Program, Directory]{program: p, directory: in, name: name}, struct{}{})
		if job := p.Job(); job != 0 {
			s.opened.Add(source[Program, Directory]{job: job, directory: in, name: name}, struct{}{})
			s.opened.Add(source[Program, Directory]{job: job, directory: in}, struct{}{})
			s.opened.Add(source[Program, Directory]{job: job, name: name}, struct{}{})
			if !p.IsShell() {
				s.opened.Add(source[Program, Directory]{job: job, byCommand: true}, struct{}{})
			}
		}
	}
}

// MayFeed reports whether what a program writes under any name may be the new text of an ignored file. Most
// programs that stay open one somewhere, such as a cache, so another directory counts only for one that has ended.
func (s *Sources[Program, Directory]) MayFeed(p Program, in Directory, hasEnded bool) bool {
	type from = source[Program, Directory]
	return s.opened.Contains(from{program: p, directory: in}) || s.opened.Contains(from{job: p.Job(), directory: in}) ||
		hasEnded && s.opened.Contains(from{program: p})
}

// OnlyInherits reports a program that knows an ignored file only through its shell, which has read settings such as .env.
func (s *Sources[Program, Directory]) OnlyInherits(p Program) bool {
	type from = source[Program, Directory]
	return !s.opened.Contains(from{program: p}) && !s.opened.Contains(from{job: p.Job(), byCommand: true})
}

// HasOpened reports whether a program, or its job, has opened an ignored file of this name.
func (s *Sources[Program, Directory]) HasOpened(p Program, name string) bool {
	type from = source[Program, Directory]
	return name != "" && (s.opened.Contains(from{program: p, name: name}) || s.opened.Contains(from{job: p.Job(), name: name}))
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
	opened, job := s.opened.Contains, p.Job()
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
