package rebuild

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// keepIgnored takes back the files that the rules kept on this device. The servers
// cannot name them, so they are hashed before the folder's names count as known.
func (r *run) keepIgnored() error {
	current, err := r.cfg.Rules.LoadTop(r.folder)
	if errors.Is(err, content.ErrUnavailable) || errors.Is(err, content.ErrUnreadable) {
		return err
	}
	r.pastRules = map[string][]*ignore.Rules{}
	r.recallPlainRules()
	r.recallNestedRules()
	r.recallPastRules(current)
	var ignored, others []*finding
	tree.InChunks(r.core, r.plain, func(found *finding) {
		if !r.wasIgnored(found.path, false) {
			others = append(others, found)
			return
		}
		switch e, done := r.localAt(found.path), r.showsNames(); {
		case e.GetIgnored() && done: // A rebuild that was cut short took it, and it may have been saved since.
		case e.GetAgreed() != nil || done:
			others = append(others, found)
		default:
			ignored = append(ignored, found)
		}
	})
	r.plain = others
	var homeless []*finding
	err = r.identifyPlain(ignored, func(found *finding) {
		if !r.adoptAsIgnored(found) {
			homeless = append(homeless, found)
		}
	})
	for _, found := range homeless {
		err = errors.Join(err, r.setAside(found))
	}
	return errors.Join(err, r.keepBare())
}

// keepBare takes back the ignored links and directories, which have nothing to hash.
func (r *run) keepBare() (failure error) {
	top := r.top()
	for _, found := range r.bare {
		var err error
		name := path.Join(top, found.path)
		if found.info, err = r.cfg.Disk.Lstat(name); err == nil && !found.info.IsDir() {
			var target string
			target, err = r.cfg.Disk.Readlink(name)
			found.Content = &wire.Content{LinkTarget: []byte(target)}
		}
		if err != nil {
			if !disk.IsAbsence(err) {
				failure = err
			}
			continue
		}
		r.core.Locked(func() {
			if !r.showsNames() && r.localAt(found.path).Entry == nil && r.wasIgnored(found.path, found.info.IsDir()) {
				r.adoptAsIgnored(found)
			}
		})
	}
	return failure
}

// stored describes what is adopted.
func (found *finding) stored() (kind wire.Kind, stored *entry.Stored) {
	switch found.info.Mode().Type() {
	case fs.ModeDir:
		kind, stored = wire.Kind_DIRECTORY, new(entry.Stored)
	case fs.ModeSymlink:
		kind, stored = wire.Kind_SYMLINK, &entry.Stored{Content: found.Content}
	default:
		kind, stored = wire.Kind_FILE, storedAs(found.Manifest)
	}
	stored.Attributes = &wire.Attributes{Mode: uint32(found.info.Mode().Perm()), MtimeNs: found.info.ModTime().UnixNano()}
	return kind, stored
}

// recallPlainRules counts the rules under files/ as former ones. The servers may have
// lost them, or never had them. They are unverified, but can only keep files here.
func (r *run) recallPlainRules() {
	text := r.readPlainRules(ignore.FileName)
	if text == nil {
		return
	}
	rules, err := ignore.Parse(text)
	r.core.Locked(func() {
		if err == nil && r.cfg.Rules.AddFormer(r.folder.Root(), rules) {
			r.pastRules[""] = append(r.pastRules[""], rules)
		}
	})
}

// recallNestedRules reads the rules of the subdirectories under files/.
func (r *run) recallNestedRules() {
	for _, found := range r.plain {
		if directory, name := path.Split(found.path); name == ignore.FileName && directory != "" {
			if rules, err := ignore.ParseNested(r.readPlainRules(found.path)); err == nil {
				r.pastRules[directory] = append(r.pastRules[directory], rules)
			}
		}
	}
}

// readPlainRules returns nil if there is no such file.
func (r *run) readPlainRules(within string) []byte {
	name := path.Join(r.top(), within)
	if info, err := r.cfg.Disk.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	plain, err := r.cfg.Disk.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	defer plain.Close()
	text, _ := io.ReadAll(io.NewSectionReader(plain, 0, ignore.MaxBytes+1))
	return text
}

const maxPastRules = 8

// recallPastRules asks after the directories above each file that nothing else explains. Without their earlier rules it goes to quarantine.
func (r *run) recallPastRules(current *wire.Content) {
	asked := map[string]bool{}
	for _, found := range slices.Concat(r.plain, r.bare) {
		for _, directory := range directoriesAbove(found.path) {
			if asked[directory] {
				continue
			}
			var explained bool
			if r.core.Locked(func() { explained = r.localAt(found.path).GetAgreed() != nil || r.wasIgnored(found.path, false) }); explained {
				break
			}
			asked[directory] = true
			r.fetchPastRules(directory, current)
		}
	}
}

// directoriesAbove returns them from the top, each with its slash.
func directoriesAbove(within string) []string {
	above := []string{""}
	for i := range len(within) {
		if within[i] == '/' {
			above = append(above, within[:i+1])
		}
	}
	return above
}

func (r *run) fetchPastRules(directory string, current *wire.Content) {
	parse, seen := ignore.ParseNested, map[string]bool{}
	if directory == "" {
		parse, seen[string(current.GetHashes())] = ignore.Parse, true
	}
	reply, _ := r.cfg.Remote.History(r.core.Context(), &wire.HistoryRequest{Folder: r.folder.Id, Path: []byte(directory + ignore.FileName)})
	for _, revision := range slices.Backward(reply.GetRevisions()) {
		hash := revision.Content.GetHashes()
		if len(hash) != wire.HashSize || revision.Content.Size > ignore.MaxBytes || seen[string(hash)] || len(seen) > maxPastRules {
			continue
		}
		seen[string(hash)] = true
		block, err := r.cfg.Remote.Block(r.core.Context(), &wire.GetBlockRequest{Folder: r.folder.Id, Hash: hash})
		if err != nil {
			continue
		}
		text, _ := blockcodec.Decode(block, nil)
		if rules, err := parse(text); err == nil {
			r.recallIfLast(directory, rules)
			r.pastRules[directory] = append(r.pastRules[directory], rules)
		}
	}
}

// recallIfLast has the last rules that a directory had keep new files back, if it has none now.
func (r *run) recallIfLast(directory string, rules *ignore.Rules) {
	hasSome := func(later *ignore.Rules) bool { return strings.TrimSpace(later.Text()) != "" }
	r.core.Locked(func() {
		e := r.core.Get(r.folder.Root())
		if directory != "" {
			e = r.localAt(path.Clean(directory))
		}
		if e.Exists() && e.IsDir() && !slices.ContainsFunc(r.pastRules[directory], hasSome) && r.localAt(directory+ignore.FileName).GetSaved().GetContent().GetSize() == 0 {
			r.cfg.Rules.AddFormer(e.Key, rules)
		}
	})
}

// wasIgnored reports whether any rules, or what is left of the index, say that a path stayed here.
func (r *run) wasIgnored(within string, isDir bool) bool {
	if r.cfg.Rules.TopMatches(r.folder, within, isDir) || sharing.LooksSecret(within, isDir) {
		return true
	}
	for _, directory := range directoriesAbove(within) {
		if slices.ContainsFunc(r.pastRules[directory], func(rules *ignore.Rules) bool { return rules.Match(within[len(directory):], isDir) }) {
			return true
		}
	}
	for ; within != "."; within = path.Dir(within) {
		if e := r.localAt(within); e.Entry != nil {
			return e.OnceIgnored()
		}
	}
	return false
}

// adoptAsIgnored keeps a file that never left this device because the rules ignore it.
func (r *run) adoptAsIgnored(found *finding) bool {
	if len(found.Content.GetHashes()) != wire.BlockCount(found.Content.GetSize())*wire.HashSize {
		return false
	}
	names := strings.Split(found.path, "/")
	e := r.core.Get(r.folder.Root())
	for i, name := range names {
		kind, stored := wire.Kind_DIRECTORY, &entry.Stored{Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: r.cfg.Clock().UnixNano()}}
		if i == len(names)-1 {
			kind, stored = found.stored()
		}
		place := tree.PlaceIn(e.ID, name)
		switch e = r.core.At(r.folder, place); {
		case e.Entry == nil:
			e = r.core.AdoptIgnored(r.folder, place, kind, stored, true)
		case e.Kind != kind || kind == wire.Kind_FILE && (!e.Ignored || e.Draft != nil):
			return false
		case kind != wire.Kind_DIRECTORY:
			r.core.AdoptIgnored(r.folder, place, kind, stored, e.Ignored)
		}
	}
	return true
}

// showsNames reports whether programs may have used the folder since the rebuild began.
func (r *run) showsNames() bool { return r.KnowsNames(r.folder) || !r.folder.Member }
