package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"vouch/internal/collect"
	"vouch/internal/decisions"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// So many of a file's latest paths and outlines are told to devices.
const maxPurgedPaths, maxPurgedOutlines = 16, 256

// Purged is what a purge removed, and where the same bytes may remain. Paths start with the folder's name.
type Purged struct {
	Path           string   `json:"path"`
	Revisions      int      `json:"revisions"`
	SharedWith     []string `json:"shared_with"` // Files, current or in history, that use some of its blocks.
	Elsewhere      []string `json:"elsewhere"`   // Those of other folders that have or had the content of one of its revisions.
	Unsearched     bool     `json:"unsearched"`  // There may be more of those.
	ConflictCopies []string `json:"conflict_copies"`
	Untold         []string `json:"untold"` // Devices that are known to have had it, and no longer have the folder.
	Backups        []string `json:"backups"`
	Vault          string   `json:"vault,omitempty"`
}

// Purge is the files that have a path, or had it when they were deleted.
type Purge struct {
	Purged
	folder   *wire.Folder
	paths    map[uint64][][]byte // Each file's, oldest first.
	blocks   map[wire.Hash]bool
	outlines map[uint64][]uint64
	contents decisions.Contents
	seqs     map[uint64]bool
	sinceNs  int64
}

// PlanPurge changes nothing.
func (a *Admin) PlanPurge(ctx context.Context, folder *wire.Folder, within string) (*Purge, error) {
	p := &Purge{Purged: Purged{Path: folder.Name + "/" + within}, folder: folder, paths: map[uint64][][]byte{}, blocks: map[wire.Hash]bool{}, outlines: map[uint64][]uint64{}, seqs: map[uint64]bool{}}
	files, isDirectory := []uint64(nil), false
	err := a.eachFound(ctx, folder.Id, within, func(r *wire.Revision, at []byte) {
		if string(at) == within && r.Kind == wire.Kind_DIRECTORY {
			isDirectory = true
		} else if string(at) == within {
			files = append(files, r.File)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case len(files) == 0 && isDirectory:
		return nil, fmt.Errorf("%q is a directory: name the files in it", p.Path)
	case len(files) == 0:
		return nil, cmp.Or(a.logInterruptedPurges(ctx, folder), fmt.Errorf("no file has the path %q, or had it when it was deleted", p.Path))
	}
	for _, file := range files {
		if err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: folder.Id, File: file}, func(r *wire.Revision, at []byte) {
			earlier := slices.DeleteFunc(p.paths[file], func(other []byte) bool { return bytes.Equal(other, at) })
			p.paths[file] = append(earlier[max(0, len(earlier)+1-maxPurgedPaths):], at)
			p.contents.Add(r)
			p.seqs[r.Seq], p.sinceNs = true, min(cmp.Or(p.sinceNs, r.TimeNs), r.TimeNs)
			if p.Revisions++; r.Content != nil {
				all := slices.Compact(append(p.outlines[file], wire.Outline(r.Content.Size, r.Attributes.GetMtimeNs())))
				p.outlines[file] = all[max(0, len(all)-maxPurgedOutlines):]
			}
			for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
				p.blocks[hash] = true
			}
		}); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// Purge removes the files and all their history. Their blocks go at the next collection.
func (a *Admin) Purge(ctx context.Context, p *Purge) error {
	order := &wire.Order{Folder: p.folder, Action: purgeAction(p.Path)}
	for file, paths := range p.paths {
		purge := &wire.Purge{File: file, TimeNs: time.Now().UnixNano(), Outlines: p.outlines[file]}
		for _, at := range paths {
			if taken, err := a.isAnothers(ctx, p, at); err != nil {
				return err
			} else if !taken {
				purge.Paths = append(purge.Paths, at)
			}
		}
		order.Purges = append(order.Purges, purge)
	}
	holders, whole := a.holdersElsewhere(ctx, p.folder.Id, &p.contents)
	elsewhere := map[string]bool{}
	for _, h := range holders {
		elsewhere[h.path] = true
		p.contents.NoteCopy(order, h.folder, h.last, h.path)
	}
	p.Elsewhere, p.Unsearched, p.Untold = sortedNames(elsewhere), !whole, a.formerHolders(ctx, p)
	var unknown error
	err := a.purge(ctx, order, a.Meta.Purge, func() string {
		outcome := fmt.Sprintf(": %d revisions", p.Revisions)
		unknown = a.findRemains(ctx, p)
		if remains := slices.Concat(p.SharedWith, p.Elsewhere, p.ConflictCopies, p.Backups); len(remains) > 0 {
			outcome += fmt.Sprintf(". Its bytes may remain in %.*s", longestError, fmt.Sprintf("%q", remains))
		}
		return outcome
	})
	if err == nil && unknown != nil {
		return fmt.Errorf("it is purged, but what remains of it is not known: %w", unknown)
	}
	return err
}

// purge goes on past a file that cannot be removed, and then fails itself.
func (a *Admin) purge(ctx context.Context, order *wire.Order, remove func(context.Context, *wire.PurgeCommand) error, outcome func() string) error {
	return a.audited(ctx, order.Action, func() (string, error) {
		if err := a.liftOthers(ctx, order); err != nil {
			return "", err
		}
		ctx, cancel := outlast(ctx, outcomeTimeout) // So that no interruption comes between a purge and its logging.
		defer cancel()
		var left error
		for _, purge := range order.Purges {
			err := remove(ctx, &wire.PurgeCommand{Folder: order.Folder.Id, Purge: purge, Device: a.author()})
			if rpc.CodeOf(err) == rpc.Invalid {
				return "", fmt.Errorf("a purge needs every metadata server upgraded: %w", err)
			}
			left = errors.Join(left, err)
		}
		if left != nil {
			return "", left
		} else if err := a.logOrder(ctx, order); err != nil { // Before the outcome, which can take long enough to be interrupted.
			return "", fmt.Errorf("it is purged, but a restore would bring it back: %w", err)
		}
		return outcome(), nil
	})
}

// liftOthers stores whole each block of another file that would keep, beneath its layers, bytes that only the purged files had.
// One that cannot be read must not hold back the order.
func (a *Admin) liftOthers(ctx context.Context, order *wire.Order) error {
	folder, files, others := order.Folder.Id, map[uint64]bool{}, false
	for _, purge := range order.Purges {
		files[purge.File] = true
	}
	isAnothers := func(l *wire.Layered) bool { return l.Shared || !files[l.File] }
	if err := a.Blocks.Each(ctx, folder, nil, func(l *wire.Layered) error {
		others = others || isAnothers(l)
		return nil
	}); err != nil || !others {
		return err
	}
	own, err := a.blocksOf(ctx, folder, files)
	if err != nil {
		return err
	}
	doomed, err := a.Blocks.StoredAs(ctx, folder, own)
	if err != nil {
		return err
	}
	keepsDoomed := func(l *wire.Layered) bool {
		return isAnothers(l) && slices.ContainsFunc(wire.SplitHashes(l.Sources), func(source wire.Hash) bool { return doomed[source] })
	}
	if err := a.spareShown(ctx, folder, files, doomed, keepsDoomed); err != nil {
		return err
	}
	return a.Blocks.Each(ctx, folder, nil, func(l *wire.Layered) error {
		if !keepsDoomed(l) {
			return nil
		}
		block, err := a.Blocks.GetBlock(ctx, folder, wire.Hash(l.Hash))
		if rpc.CodeOf(err) == rpc.NotFound {
			a.Warn(fmt.Sprintf("a damaged copy of what is purged keeps some of its earlier bytes, in block %x", l.Hash))
			return nil
		} else if err == nil {
			err = a.Blocks.Flatten(ctx, folder, block)
		}
		if err != nil {
			return fmt.Errorf("a copy of the file has to be stored apart from it first: %w", err)
		}
		return nil
	})
}

// spareShown takes from doomed each source that the history of a file which stays shows in full, as a whole block or a top layer.
// So purging a copy stores nothing of its original again.
func (a *Admin) spareShown(ctx context.Context, folder uint64, purged map[uint64]bool, doomed map[wire.Hash]bool, keepsDoomed func(*wire.Layered) bool) error {
	staying := map[uint64]bool{}
	if err := a.Blocks.Each(ctx, folder, nil, func(l *wire.Layered) error {
		if !purged[l.File] && keepsDoomed(l) {
			staying[l.File] = true
		}
		return nil
	}); err != nil {
		return err
	}
	named, err := a.blocksOf(ctx, folder, staying)
	if err != nil {
		return err
	}
	shown, err := a.Blocks.Marks(ctx, folder, named)
	for _, source := range shown {
		delete(doomed, source)
	}
	return err
}

// blocksOf returns those that any revision of some files names.
func (a *Admin) blocksOf(ctx context.Context, folder uint64, files map[uint64]bool) ([]wire.Hash, error) {
	named := map[wire.Hash]bool{}
	for file := range files {
		if err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: folder, File: file}, func(r *wire.Revision, _ []byte) {
			for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
				named[hash] = true
			}
		}); err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(named)), nil
}

// isAnothers reports a former path that another file has had since, whose quarantined work must stay.
func (a *Admin) isAnothers(ctx context.Context, p *Purge, at []byte) (bool, error) {
	if p.folder.Name+"/"+string(at) == p.Path {
		return false, nil
	}
	_, err := a.Meta.History(ctx, &wire.HistoryRequest{Folder: p.folder.Id, Path: at})
	if rpc.CodeOf(err) == rpc.NotFound {
		return false, nil
	}
	return true, err
}

// findRemains reads the folder's history only if some block is still in use.
func (a *Admin) findRemains(ctx context.Context, p *Purge) error {
	keeping, err := a.Meta.Keeping(ctx, &wire.Keeping{})
	if err != nil {
		return err
	}
	if p.Vault, err = a.VaultPlace(ctx); err != nil {
		return err
	}
	p.Backups = []string{}
	for _, dir := range keeping.Directories {
		p.Backups = append(p.Backups, string(dir))
	}
	shared, copies := map[string]bool{}, map[string]bool{}
	for hashes := range slices.Chunk(slices.Collect(maps.Keys(p.blocks)), wire.MaxBlockBatch) {
		keys := make([]wire.BlockKey, len(hashes))
		for i, hash := range hashes {
			keys[i] = wire.BlockKey{Folder: p.folder.Id, Hash: hash}
		}
		free, err := a.Meta.Unnamed(ctx, wire.ShardOf(p.folder.Id), keys)
		if err != nil {
			return err
		}
		for _, key := range free {
			delete(p.blocks, key.Hash)
		}
	}
	if len(p.blocks) > 0 {
		users := map[uint64][]byte{} // Each by its last path, which is the one to purge.
		if err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: p.folder.Id}, func(r *wire.Revision, at []byte) {
			if users[r.File] != nil || slices.ContainsFunc(wire.SplitHashes(r.Content.GetHashes()), func(hash wire.Hash) bool { return p.blocks[hash] }) {
				users[r.File] = at
			}
		}); err != nil {
			return err
		}
		for _, at := range users {
			shared[p.folder.Name+"/"+string(at)] = true
		}
	}
	stem := path.Dir(p.Path) + "/" + cmp.Or(strings.TrimSuffix(path.Base(p.Path), path.Ext(p.Path)), path.Base(p.Path))
	const mark = " (conflict from "
	err = a.eachFound(ctx, p.folder.Id, mark, func(r *wire.Revision, at []byte) {
		if name := p.folder.Name + "/" + string(at); p.paths[r.ConflictOf] != nil || strings.HasPrefix(name, stem+mark) && path.Ext(name) == p.Path[len(stem):] || strings.HasPrefix(name, p.Path+mark) {
			copies[name] = true
		}
	})
	p.SharedWith, p.ConflictCopies = sortedNames(shared), sortedNames(copies)
	return err
}

func sortedNames(set map[string]bool) []string {
	return append([]string{}, slices.Sorted(maps.Keys(set))...)
}

func (a *Admin) eachRevision(ctx context.Context, request *wire.HistoryRequest, visit func(r *wire.Revision, path []byte)) error {
	for {
		page, err := a.Meta.History(ctx, request)
		request = request.CloneVT()
		for i, r := range page.GetRevisions() {
			visit(r, page.Paths[i])
			request.AfterSeq = r.Seq
		}
		if !page.GetMore() {
			return err
		}
	}
}

// chain returns a file's retained revisions, if any, and its last path.
func (a *Admin) chain(ctx context.Context, folder, file uint64) (chain []*wire.Revision, path []byte, _ error) {
	err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: folder, File: file}, func(r *wire.Revision, at []byte) { chain, path = append(chain, r), at })
	if rpc.CodeOf(err) == rpc.NotFound {
		err = nil
	}
	return chain, path, err
}

func (a *Admin) eachFound(ctx context.Context, folder uint64, text string, visit func(r *wire.Revision, path []byte)) error {
	for next := []byte(nil); ; {
		page, err := a.Meta.Find(ctx, &wire.FindRequest{Folder: folder, Text: text, Page: next})
		for i, r := range page.GetRevisions() {
			visit(r, page.Paths[i])
		}
		if next = page.GetNextPage(); len(next) == 0 {
			return err
		}
	}
}

// erasePurged removes the bytes of a folder's purged files. A server that is not reached has it done again at the next collection.
func (a *Admin) erasePurged(ctx context.Context, f *wire.FolderUsage) (collect.Report, error) {
	report, err := a.Collector().Erase(ctx, f.Folder)
	if err != nil || len(report.Unreachable) > 0 {
		return report, err
	}
	return report, a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: f.Folder, Erased: f.Usage.Purges})
}
