package listing

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/tree"
)

// Paths is a set of paths within a folder, by their first names. The zero value is empty.
type Paths map[string]Paths

// Add takes a clean path.
func (p *Paths) Add(path string) {
	if path == "" {
		return
	} else if *p == nil {
		*p = Paths{}
	}
	first, rest, _ := strings.Cut(path, "/")
	below := (*p)[first]
	below.Add(rest)
	(*p)[first] = below
}

// Cover returns once all that is wanted is listed, and every file that has one of some paths is known. The core is unlocked.
func (l *Lister) Cover(f *tree.Folder, paths Paths) error {
	var failures int
	l.Core.Locked(func() {
		failures = l.failures
		l.Rescan()
	})
	if err := l.awaitWanted(l.Core.Context(), failures); err != nil {
		return err
	}
	return l.cover(f, paths)
}

// seekHeirs looks at the paths where pins wait, since the log tells of no name in a tree that was moved there. The core is unlocked.
func (l *Lister) seekHeirs() (failure error) {
	for _, f := range tree.AllFolders(l.Core) {
		var paths Paths
		l.Core.Locked(func() {
			if l.IsSparse(f) && f.Member {
				for _, path := range l.Space.AwaitedPaths(f) {
					paths.Add(path)
				}
			}
		})
		if len(paths) > 0 {
			failure = cmp.Or(l.cover(f, paths), failure)
		}
	}
	return failure
}

func (l *Lister) cover(f *tree.Folder, paths Paths) error {
	for level := (map[tree.Key]Paths{f.Root(): paths}); len(level) > 0; {
		var reads errgroup.Group
		reads.SetLimit(narrowAtOnce)
		next := map[tree.Key]Paths{} // Under the core's lock.
		for directory, within := range level {
			reads.Go(func() error {
				names := slices.Collect(maps.Keys(within))
				err := l.coverNames(directory, names)
				tree.InChunks(l.Core, names, func(name string) {
					if e := l.Core.Child(directory, name); e.Entry != nil && e.IsDir() && len(within[name]) > 0 {
						next[e.Key] = within[name]
					}
				})
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		level = next
	}
	return nil
}

func (l *Lister) coverNames(directory tree.Key, names []string) error {
	err := l.reach(directory, open)
	for some := range slices.Chunk(names, askedTogether) {
		var unknown []string
		var snapshots int
		l.Core.Locked(func() {
			if !l.IsListed(directory) {
				snapshots = l.sparse(directory.Folder).snapshots
				unknown = slices.DeleteFunc(slices.Clone(some), func(name string) bool {
					return l.Core.Child(directory, name).Entry != nil || l.IsAbsent(directory.Folder, tree.PlaceIn(directory.ID, name))
				})
			}
		})
		if l.Core.NoteProgress(); err == nil && len(unknown) > 0 {
			err = l.askNames(directory, snapshots, unknown)
		}
	}
	return err
}
