package files

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// hashers is how many files are read at once to find what they hold.
const hashers = 4

// contentKey stands for a file's whole content.
type contentKey struct {
	size   uint64
	hashes wire.Hash
}

func keyOf(c *wire.Content) contentKey { return contentKey{c.GetSize(), wire.Sum(c.GetHashes())} }

// finding is a file on the disk, and what it turned out to hold.
type finding struct {
	name string // In the state directory.
	path string // In its folder; empty for a body with no link.
	info fs.FileInfo
	content.Manifest
}

// rebuilder matches one folder's files with its remote tree.
type rebuilder struct {
	*Core
	folder    *folder
	unclaimed []content.Recovered
	edited    map[uint64]bool // Bodies that a forgotten save may have changed in place.

	lacking    map[contentKey][]uint64 // The entries that would have to download each content.
	safe       map[contentKey]bool     // Content that needs no keeping, because it is somewhere else.
	recalled   map[contentKey][]*wire.Revision
	standing   map[string]uint64 // The positions of the revisions that entries show, once recalled.
	strangers  []*finding
	needRepair map[uint64]bool
	inodes     sync.Map // Those that have a body already.
}

func (c *Core) newRebuilder(f *folder) *rebuilder {
	r := &rebuilder{
		Core: c, folder: f, unclaimed: c.unclaimedOf(f), edited: map[uint64]bool{}, needRepair: map[uint64]bool{},
		lacking: map[contentKey][]uint64{}, safe: map[contentKey]bool{}, recalled: map[contentKey][]*wire.Revision{},
		standing: map[string]uint64{},
	}
	for _, found := range r.unclaimed {
		if found.Version != nil {
			r.edited[uint64(found.Version.Manifest().Body)] = true
		}
	}
	c.eachEntry(f, func(e *file) {
		if e.Kind == wire.Kind_FILE && e.Alive() {
			k := keyOf(e.Remote.Content)
			if r.safe[k] = true; c.needsDownload(e) {
				r.lacking[k] = append(r.lacking[k], e.id)
				r.standing[string(e.Agreed.GetParent())] = 0
			}
		}
	})
	return r
}

func pathInFolder(fullPath string) string {
	_, within, _ := strings.Cut(fullPath, "/")
	return within
}

func (r *rebuilder) localAt(within string) *file {
	e, _ := r.find(r.folder.Name + "/" + within)
	return e
}

// adoptPlainFiles hashes every file under files/ that the index cannot vouch for.
func (r *rebuilder) adoptPlainFiles() error {
	var top string
	r.locked(func() { top = path.Join(filesDir, r.folder.Name) })
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		items, err := r.cfg.Disk.ReadDir(path.Join(top, pending[0]))
		if err != nil && !isAbsence(err) {
			return err
		}
		var found []*finding
		for _, item := range items {
			within := path.Join(pending[0], item.Name())
			if item.IsDir() {
				pending = append(pending, within)
			} else if item.Type().IsRegular() {
				found = append(found, &finding{name: path.Join(top, within), path: within})
			}
		}
		if err := r.adoptAll(found, r.vouchedFor); err != nil {
			return err
		}
	}
	// Only now may a file go to another name: that name's own file had the first claim.
	unplaced := r.strangers
	r.strangers = nil
	inChunks(r.Core, unplaced, func(found *finding) {
		if r.adopt(found, true) {
			r.disbelieve(found)
		} else {
			r.strangers = append(r.strangers, found)
		}
	})
	return nil
}

// vouchedFor reports whether a plain file is the very body that a current entry names.
func (r *rebuilder) vouchedFor(found *finding) bool {
	var body uint64
	r.locked(func() {
		if e := r.localAt(found.path); e != nil && !r.needsDownload(e) {
			body = e.Applied().GetBody()
		}
	})
	return body != 0 && !r.edited[body] && r.isLinkTo(found, body)
}

func (r *rebuilder) isLinkTo(found *finding, body uint64) bool {
	stored, err := r.cfg.Disk.Lstat(content.Path(content.ID(body)))
	if err != nil {
		return false
	}
	a, _ := statOf(stored)
	b, _ := statOf(found.info)
	return a == b
}

// adoptLooseBodies finds what is still lacking among the bodies that nothing names or links.
func (r *rebuilder) adoptLooseBodies() error {
	sizes := map[int64]bool{}
	for k := range r.lacking {
		sizes[int64(k.size)] = true
	}
	if len(sizes) == 0 {
		return nil
	}
	loose, err := r.leftoverBodies()
	if err != nil {
		return err
	}
	for _, found := range r.unclaimed {
		if found.Version != nil && found.Version.Manifest().Body == found.ID {
			loose = append(loose, uint64(found.ID))
		}
	}
	var found []*finding
	names := map[uint64]uint64{} // By inode: a rebuild that was cut short leaves several.
	for _, body := range loose {
		name := content.Path(content.ID(body))
		if info, err := r.cfg.Disk.Lstat(name); err == nil && sizes[info.Size()] {
			inode, links := statOf(info)
			if names[inode]++; names[inode] == links {
				found = append(found, &finding{name: name})
			}
		}
	}
	return r.adoptAll(found, func(*finding) bool { return false })
}

// adoptAll gives each file that skip does not rule out to an entry that lacks its content.
func (r *rebuilder) adoptAll(all []*finding, skip func(*finding) bool) error {
	for found := range slices.Chunk(all, chunk) {
		var group errgroup.Group
		group.SetLimit(hashers)
		for _, one := range found {
			group.Go(func() error { return r.identify(one, skip) })
		}
		if err := errors.Join(group.Wait(), r.ctx.Err()); err != nil {
			return err
		}
		// A body's name is durable before the index can name it.
		if err := r.cfg.Disk.SyncDir(path.Dir(content.Path(0))); err != nil {
			return err
		}
		inChunks(r.Core, found, func(one *finding) {
			if one.Content != nil && !r.adopt(one, one.path == "") && one.path != "" {
				r.strangers = append(r.strangers, one)
			}
		})
	}
	return nil
}

// identify hashes a file and links it as a new body, which is swept up later if nothing takes it.
func (r *rebuilder) identify(found *finding, skip func(*finding) bool) (err error) {
	if found.info, err = r.cfg.Disk.Lstat(found.name); isAbsence(err) {
		return nil
	} else if err != nil {
		return err
	}
	inode, links := statOf(found.info)
	if skip(found) {
		if links > 2 {
			r.inodes.Store(inode, true)
		}
		return nil
	}
	if found.Manifest, err = r.store.Identify(found.name); err != nil {
		// What cannot be read is nobody's content, and goes to quarantine as it is.
		found.Content = &wire.Content{Size: 1}
	}
	found.Body = r.store.NewID()
	// Two bodies on one inode would be edited as if they were apart.
	if _, taken := r.inodes.LoadOrStore(inode, true); taken {
		return r.copyFile(found.name, content.Path(found.Body))
	}
	return r.cfg.Disk.Link(found.name, content.Path(found.Body))
}

func (r *rebuilder) copyFile(from, to string) error {
	source, err := r.cfg.Disk.OpenFile(from, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := r.cfg.Disk.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, wire.MaxFileSize))
	return errors.Join(err, target.Sync(), target.Close())
}

// disbelieve drops what a stale entry says about its body, if that is a file found to hold something else.
func (r *rebuilder) disbelieve(found *finding) {
	e := r.localAt(found.path)
	if r.needsDownload(e) && e.Saved.GetBody() != 0 && e.Saved.Body != uint64(found.Body) && r.isLinkTo(found, e.Saved.Body) {
		r.outdateViews(e.key, e.Agreed.GetParent())
		r.withdraw(e)
	}
}

func (r *rebuilder) adopt(found *finding, anywhere bool) bool {
	k := keyOf(found.Content)
	ids := r.lacking[k]
	if len(ids) == 0 {
		return false
	}
	i := slices.IndexFunc(ids[:min(len(ids), chunk)], func(id uint64) bool {
		e := r.get(key{r.folder, id})
		return e != nil && r.pathWithin(r.folder, e.Remote.GetPlace(), whereabouts) == found.path
	})
	if i < 0 && !anywhere {
		return false
	}
	i = max(0, i)
	e := r.get(key{r.folder, ids[i]})
	if ids[i] = ids[0]; len(ids) == 1 {
		delete(r.lacking, k)
	} else {
		r.lacking[k] = ids[1:]
	}
	return r.needsDownload(e) && entry.SameContent(e.Remote.Content, found.Content) && r.show(e, e.Remote, found, storedAs(found.Manifest))
}

// show installs a file that was found. If it is the entry's old body under a new
// name, whoever has that open must not "repair" it back to what it used to be.
func (r *rebuilder) show(e *file, revision *wire.Revision, found *finding, stored *entry.Stored) bool {
	if old := e.Saved.GetBody(); old != 0 && r.isLinkTo(found, old) {
		if version, err := r.store.Adopt(r.nameOf(e), content.Manifest{Content: stored.Content, Body: content.ID(old)}); err == nil {
			version.Close()
		}
	}
	return r.install(e, revision, stored)
}

// settleStrangers decides about each plain file that holds no current revision.
func (r *rebuilder) settleStrangers() error {
	r.loadRules(r.folder)
	lackingAt := map[string]uint64{}
	for _, ids := range r.lacking {
		inChunks(r.Core, ids, func(id uint64) {
			if e := r.get(key{r.folder, id}); e != nil && e.Alive() {
				lackingAt[r.pathWithin(r.folder, e.Remote.Place, whereabouts)] = id
			}
		})
	}
	for _, found := range r.strangers {
		settled := false
		r.locked(func() {
			e := r.localAt(found.path)
			if id, ok := lackingAt[found.path]; ok {
				e = r.get(key{r.folder, id})
			}
			settled = r.adoptAsEarlier(found) || r.adoptInPlace(found, e) || r.adoptAsIgnored(found)
			if !settled {
				r.disbelieve(found)
			}
		})
		if settled || r.safe[keyOf(found.Content)] {
			continue
		}
		var shown string
		r.locked(func() { shown = r.folder.Name + "/" + found.path })
		lost := verdict.OfFound(verdict.Found{RecordGone: true})
		if _, err := r.quarantine.Move(shown, string(lost)+": it matches no revision, and the index that could have explained it was lost", found.name); err != nil {
			return err
		}
		r.locked(func() { r.noteIncident(shown, lost) })
	}
	return nil
}

// adoptAsEarlier shows a revision that has since been replaced, so that only the difference is downloaded.
func (r *rebuilder) adoptAsEarlier(found *finding) bool {
	for _, revision := range slices.Backward(r.recalled[keyOf(found.Content)]) {
		if e := r.get(key{r.folder, revision.File}); r.needsDownload(e) && e.Kind == wire.Kind_FILE && revision.Seq < e.Remote.Seq {
			// files/ may lag behind the store, and a file must never go back a revision.
			if e.Saved != nil && r.standing[string(e.Agreed.GetParent())] > revision.Seq && !r.isLinkTo(found, e.Saved.Body) {
				return true
			}
			return r.show(e, revision, found, storedAs(found.Manifest))
		}
	}
	return false
}

// adoptInPlace takes a file as the content of the entry at its path. If they differ it is
// taken as rotten, provided that spares a download or the entry's own body is what
// changed. Repair then keeps the evidence.
func (r *rebuilder) adoptInPlace(found *finding, e *file) bool {
	if e == nil || e.Kind != wire.Kind_FILE {
		return false
	}
	stored := storedAs(found.Manifest)
	switch {
	case r.needsDownload(e):
		stored.Content = e.Remote.Content
		shares := len(changedBlocks(found.Content, stored.Content)) < wire.BlockCount(stored.Content.GetSize())
		if r.safe[keyOf(found.Content)] || !shares || !r.show(e, e.Remote, found, stored) {
			return false
		}
	case e.Saved == nil || e.Saved.Fresh || e.Draft != nil || e.Link != 0:
		return false
	case entry.SameContent(e.Saved.Content, found.Content) || !e.Ignored && r.isLinkTo(found, e.Saved.Body):
		stored.Content, stored.Attributes = e.Saved.Content, e.Saved.Attributes
		e.Saved = stored
		r.save(e)
	default:
		return false
	}
	r.needRepair[e.id] = !entry.SameContent(stored.Content, found.Content)
	return true
}

// adoptAsIgnored keeps a file that never left this device because the rules ignore it.
func (r *rebuilder) adoptAsIgnored(found *finding) bool {
	names := strings.Split(found.path, "/")
	ignored := false
	for i := range names {
		ignored = ignored || r.folder.rules.Match(path.Join(names[:i+1]...), i < len(names)-1)
	}
	if !ignored || len(found.Content.Hashes) != wire.BlockCount(found.Content.Size)*wire.HashSize {
		return false
	}
	e := r.get(r.folder.root())
	for i, name := range names {
		kind, stored := wire.Kind_DIRECTORY, &entry.Stored{Attributes: r.newAttributes(0o755)}
		if i == len(names)-1 {
			kind, stored = wire.Kind_FILE, storedAs(found.Manifest)
			stored.Attributes = &wire.Attributes{Mode: uint32(found.info.Mode().Perm()), MtimeNs: found.info.ModTime().UnixNano()}
		}
		parent, place := e, placeIn(e.id, name)
		switch e = r.at(r.folder, place); {
		case e == nil:
			e = r.add(key{r.folder, r.newID()}, kind)
			e.Place = place
		case e.Kind != kind || kind == wire.Kind_FILE && (!e.Ignored || e.Draft != nil):
			return false
		case kind == wire.Kind_DIRECTORY:
			continue
		default:
			r.retireNode(e)
		}
		r.invalidate(parent.folder, place)
		r.noteSave(e, stored, r.newOpID(), nil, nil)
	}
	return true
}
