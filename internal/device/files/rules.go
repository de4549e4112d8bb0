package files

import (
	"context"
	"io"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/ignore"
	"vouch/internal/wire"
)

// ignores reports whether an entry should stay on this device. As in git, the
// rules apply to names as they appear: a file that syncs already goes on syncing.
func (c *Core) ignores(e *file) bool {
	return e.Journal != entry.Journal_NO_JOURNAL || c.parent(e).Ignored ||
		e.folder.rules.Match(c.pathWithin(e.folder, e.Place, whereabouts), e.isDir())
}

func isRulesFile(place *wire.Place) bool {
	return place.GetDirectory() == wire.RootDirectory && string(place.Name) == ignore.FileName
}

// watchRules reloads the rules before the call that changed them returns, so
// that they apply to the very next file.
func (c *Core) watchRules(e *file, old *entry.Entry) {
	was, is := isRulesFile(old.Place), isRulesFile(e.Place)
	if was != is || is && !entry.SameContent(old.Saved.GetContent(), e.Saved.GetContent()) {
		f, run := e.folder, c.afterwards
		if e.Saved.GetPartial() {
			run = c.spawn // Reading it needs the network, which the caller may be serving.
		}
		run(func() { c.loadRules(f) })
	}
}

func (c *Core) loadRules(f *folder) {
	f.rulesMu.Lock()
	defer f.rulesMu.Unlock()
	text, err := c.readRules(f)
	var rules *ignore.Rules
	if err == nil {
		rules, err = ignore.Parse(text)
	}
	c.locked(func() {
		if f.rulesProblem = err; err != nil {
			return
		}
		f.rules = rules
		c.index.Put(rulesTable.in(f), text)
		c.review(func() { c.reviewIgnored(f) })
	})
}

func (c *Core) readRules(f *folder) ([]byte, error) {
	var version *content.Version
	var err error
	c.locked(func() {
		if e := c.at(f, placeIn(wire.RootDirectory, ignore.FileName)); e != nil && e.Kind == wire.Kind_FILE && e.Saved != nil {
			version, err = c.openSaved(e)
		}
	})
	if version == nil {
		return nil, err
	}
	defer version.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	return io.ReadAll(io.NewSectionReader(readerAt{ctx, version}, 0, ignore.MaxBytes+1))
}

// reviewIgnored publishes what new rules no longer ignore.
func (c *Core) reviewIgnored(f *folder) {
	c.eachBusyEntry(f, func(e *file) {
		if e.Ignored {
			c.revisit(e)
		}
	})
}

// readerAt is a version as an io.ReaderAt.
type readerAt struct {
	ctx     context.Context
	version *content.Version
}

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.version.ReadAt(r.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
