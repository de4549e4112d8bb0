// Package outputs says which files a folder lists as made by machines, and so as free to be made again.
package outputs

import (
	"io"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxParsed is more files of rules than a device is at work under.
const maxParsed = 256

var fileName = []byte(ignore.OutputsFileName)

// IsFileAt reports the place of a file of rules, which a device must keep whole.
func IsFileAt(place *wire.Place) bool { return string(place.GetName()) == ignore.OutputsFileName }

// Lists reads the rules from the tree at each question, so there is nothing to keep in step. It needs the core locked.
type Lists struct {
	host   tree.Host
	parsed *simplelru.LRU[seen.Sum, *ignore.Rules]
	gone   *simplelru.LRU[tree.Key, *deleted] // By directory.
}

// deleted rules still list the files that are deleted along with them: until none has been for a while.
type deleted struct {
	*ignore.Rules
	used time.Time
}

const sweepPause = time.Minute

// New returns a device's.
func New(host tree.Host) *Lists {
	parsed, _ := simplelru.NewLRU[seen.Sum, *ignore.Rules](maxParsed, nil) // It only fails for a bad size.
	gone, _ := simplelru.NewLRU[tree.Key, *deleted](maxParsed, nil)
	return &Lists{host, parsed, gone}
}

// Deleting runs before a program deletes a file.
func (l *Lists) Deleting(e tree.File) {
	if IsFileAt(e.Place) {
		l.gone.Add(e.Folder.Key(e.Place.Directory), &deleted{l.in(e.Folder, e.Place.Directory), time.Now()})
	}
}

// listing returns the rules in a directory that bear on a place beneath it, or nil.
func (l *Lists) listing(f *tree.Folder, directory uint64, subject *wire.Place) *ignore.Rules {
	rules := l.in(f, directory)
	if was, known := l.gone.Get(f.Key(directory)); known && rules == nil && time.Since(was.used) < sweepPause && l.host.At(f, subject).Entry == nil {
		was.used = time.Now()
		return was.Rules
	}
	return rules
}

// Match reports whether the rules in any directory above a place list it. Rules that cannot be read list nothing, and no rules list rules.
func (l *Lists) Match(f *tree.Folder, place *wire.Place, isDir bool) bool {
	if ignore.IsSettings(string(place.GetName())) {
		return false
	}
	var path []byte
	for depth, subject := 0, place; place != nil && depth <= wire.MaxDepth; depth++ {
		if depth > 0 {
			path = append([]byte{'/'}, path...)
		}
		path = append(place.Name[:len(place.Name):len(place.Name)], path...)
		if rules := l.listing(f, place.Directory, subject); rules != nil && rules.Match(string(path), isDir) {
			return true
		}
		above := l.host.Get(f.Key(place.Directory))
		if place = nil; above.Entry != nil {
			place = above.Whereabouts()
		}
	}
	return false
}

func (l *Lists) in(f *tree.Folder, directory uint64) *ignore.Rules {
	e := l.host.At(f, &wire.Place{Directory: directory, Name: fileName})
	if e.GetSaved() == nil || e.Kind != wire.Kind_FILE {
		return nil
	}
	sum := entry.SumOf(e.Saved.Content)
	if rules, known := l.parsed.Get(sum); known {
		return rules
	}
	version, err := l.host.Open(e.Key)
	if err != nil {
		return nil
	}
	defer version.Close()
	text, err := io.ReadAll(io.NewSectionReader(version.ReaderAt(l.host.LocalContext()), 0, ignore.MaxBytes+1))
	if err != nil { // It is on its way.
		return nil
	}
	rules, err := ignore.ParseOutputs(text)
	if l.parsed.Add(sum, rules); err != nil {
		l.host.Notify(l.host.Path(e), err.Error()+". It lists nothing until it is mended")
	}
	return rules
}
