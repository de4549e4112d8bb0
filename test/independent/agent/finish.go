package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// finish lets the cluster come to rest, then records this device's files, the
// history, and its share of every revision's bytes.
func (d *device) finish(ctx context.Context) error {
	wait := func() error { return d.do(ctx, "wait") }
	steps := []func() error{
		func() error { return d.allReady(ctx) },
		wait,
		func() error { return d.discardHeld(ctx, "") },
		func() error { return d.do(ctx, "scrub") },
		wait,
		func() error { return d.gc(ctx, "0") },
		// The devices meet through the folder itself, so each knows that no more saves will come.
		d.sayDone,
		d.allDone,
		func() error { return d.pinAll(ctx) },
		wait,
		func() error { return d.quarantine(ctx) },
		func() error { return d.fsck(ctx) },
	}
	for _, step := range steps {
		if err := eventually(ctx, "the cluster to settle", step); err != nil {
			return err
		}
	}

	e := record.Event{Start: time.Now(), Final: &record.Final{}}
	var errs [6]error
	e.Final.Mount, e.Final.Paths, errs[0] = shapesIn(d.folder())
	e.Final.Plain, _, errs[1] = shapesIn(d.plainFolder())
	e.Final.Status, errs[2] = d.status(ctx)
	e.Final.Log, errs[3] = d.log(ctx, "")
	e.Final.Stories, errs[4] = story.List(d.node.Mount)
	if e.Final.Long = d.Long(); d.Long() {
		e.Final.Doubts, errs[5] = d.doubts(ctx)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	var fetchers sync.WaitGroup
	share := make(chan record.Revision)
	for range 8 {
		fetchers.Go(func() {
			for revision := range share {
				// Its name may have passed to another file, and searching the whole
				// folder is slow. The checker reports one that cannot be fetched.
				if d.cat(ctx, revision.Path, revision.Revision) != nil {
					_ = d.cat(ctx, record.Folder, revision.Revision)
				}
			}
		})
	}
	for i, revision := range e.Final.Log {
		if i%len(d.layout.Devices) == d.number() && !revision.Deleted && !record.IsDirectory(revision.Path) {
			share <- revision
		}
	}
	close(share)
	fetchers.Wait()
	d.rec.Finish(e, nil)
	return nil
}

func doneName(node Node) string { return "done-" + node.Name + ".bin" }

func (d *device) sayDone() error {
	job := Job{Dir: d.folder(), Bytes: content.CellSize}
	job.Save = record.Save{ID: uint64(d.number() + 1), Path: doneName(d.node), Pattern: record.Overwrite, Fsync: true}
	_, err := d.once(job)
	return err
}

func (d *device) allDone() error {
	if !exists(filepath.Join(d.node.Mount, story.End)) ||
		slices.ContainsFunc(d.layout.Devices, func(node Node) bool { return !exists(filepath.Join(d.folder(), doneName(node))) }) {
		return errors.New("another device has not finished")
	}
	return nil
}

// pinAll brings back what was evicted, so that STATE/files can be compared.
func (d *device) pinAll(ctx context.Context) error {
	if !d.onDemand() {
		return nil
	}
	return d.on(ctx, "pin", "")
}

// shapesIn reads a tree.
func shapesIn(dir string) (listing map[string]content.Shape, paths []string, err error) {
	shapes := map[string][]content.Shape{}
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		paths = append(paths, name)
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		shapes[entry.Name()] = append(shapes[entry.Name()], content.Describe(data))
		return err
	})
	return record.Listing(shapes), paths, err
}
