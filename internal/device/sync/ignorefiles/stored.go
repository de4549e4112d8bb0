package ignorefiles

import (
	"slices"
	"strings"

	"vouch/internal/clock"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// rulesFile is what has been read of a directory's ignore file.
type rulesFile struct {
	directory tree.Key
	place     *wire.Place
	rules     sharing.Rules
	read      *wire.Content // What was last read, even if it could not be parsed.
	problem   error
	rivals    rivals
	loading   clock.Mutex // Taken before the core's lock.
}

func (r *rulesFile) isTop() bool { return r.directory.ID == wire.RootDirectory }

func (r *rulesFile) keyIn(t tree.Table) []byte {
	if r.isTop() {
		return t.In(r.directory.Folder)
	}
	return t.In(r.directory.Folder, r.directory.ID)
}

func (r *rulesFile) parse(text []byte) (*ignore.Rules, error) {
	if r.isTop() {
		return ignore.Parse(text)
	}
	return ignore.ParseNested(text)
}

func (b *Book) takenBackKey(r *rulesFile) []byte { return append(r.keyIn(b.tables.Former), 0) }

func (b *Book) recall(directory tree.Key) *rulesFile {
	r := &rulesFile{directory: directory, place: tree.PlaceIn(directory.ID, ignore.FileName), rivals: rivals{copies: map[uint64]bool{}}}
	for _, id := range tree.LastParts(b.index, b.copiesIn(directory)) {
		r.rivals.copies[id] = true
	}
	text := b.index.Get(r.keyIn(b.tables.Rules))
	r.rules.Current, _ = r.parse(text)
	if hash := wire.Sum(text); len(text) > 0 {
		r.read = &wire.Content{Size: uint64(len(text)), Hashes: hash[:]}
	}
	r.rules.Former, r.rules.TakenBack = b.recallList(r, r.keyIn(b.tables.Former)), b.recallList(r, b.takenBackKey(r))
	if r.rules.Former != nil {
		r.rules.Since = b.now()
	}
	if carried := b.index.Get(r.keyIn(b.tables.Nested)); len(carried) > len(tree.Present) {
		r.rules.Carried = ignore.Of(strings.Split(string(carried[len(tree.Present):]), "\n"))
	}
	return r
}

func (b *Book) recallList(r *rulesFile, key []byte) (list []*ignore.Rules) {
	for text := range strings.FieldsFuncSeq(string(b.index.Get(key)), func(r rune) bool { return r == 0 }) {
		rules, _ := r.parse([]byte(text))
		list = append(list, rules)
	}
	return list
}

func (b *Book) set(r *rulesFile, rules sharing.Rules) {
	if r.rules = rules; b.isForgotten(r) {
		return
	}
	b.saveList(r.keyIn(b.tables.Former), rules.Former)
	b.saveList(b.takenBackKey(r), rules.TakenBack)
	if !r.isTop() {
		b.index.Put(r.keyIn(b.tables.Nested), slices.Concat(tree.Present, []byte(rules.Carried.Text())))
	}
}

func (b *Book) saveList(key []byte, list []*ignore.Rules) {
	var texts []byte
	for _, rules := range list {
		texts = append(append(texts, rules.Text()...), 0)
	}
	tree.SetRow(b.index, key, texts)
}

func (b *Book) erase(r *rulesFile) {
	b.index.Delete(b.takenBackKey(r))
	for _, t := range []tree.Table{b.tables.Nested, b.tables.Rules, b.tables.Former} {
		b.index.Delete(r.keyIn(t))
	}
}
