package listing

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	// askedTogether is how many files or places one question names.
	askedTogether = 1024
	// narrowAtOnce is more than atOnce, since the folder's lookups wait anyway.
	narrowAtOnce = 64
)

// narrow reads the part of a snapshot that bears on a device. It has every known file that is alive, so what it lacks is deleted.
type narrow struct {
	*Lister
	f  *tree.Folder
	at *wire.Cursor

	// What is to be asked about.
	listed   map[uint64]bool
	files    map[uint64]bool
	places   map[name]bool   // In directories that are not listed. Another file may have taken one.
	settings map[uint64]bool // Directories whose files of settings have been added to places.

	mu    clock.Mutex // Pages are visited one at a time.
	visit func(*wire.SnapshotReply) error
	met   map[uint64]bool // Files that a page has had.
}

// readNarrow visits each file once. worked are some that the device may have deleted. The core is unlocked.
func (l *Lister) readNarrow(f *tree.Folder, at *wire.Cursor, worked []uint64, visit func(*wire.SnapshotReply) error) error {
	n := &narrow{
		Lister: l, f: f, at: at, visit: visit, listed: map[uint64]bool{}, files: map[uint64]bool{}, places: map[name]bool{},
		settings: map[uint64]bool{}, met: map[uint64]bool{},
	}
	pins, err := l.Space.RecordedPins(f)
	if err != nil {
		return err
	}
	for _, file := range slices.Concat(pins, worked) {
		n.files[file] = true
	}
	n.survey()
	if err := inParallel(n, slices.Collect(maps.Keys(n.listed)), n.list); err != nil {
		return err
	}
	for asked := (map[uint64]bool{0: true, wire.RootDirectory: true}); len(n.files)+len(n.places) > 0; {
		var requests []*wire.PastRequest
		files := slices.DeleteFunc(slices.Collect(maps.Keys(n.files)), func(file uint64) bool { return n.met[file] || asked[file] })
		maps.Copy(asked, n.files)
		clear(n.files)
		for some := range slices.Chunk(files, askedTogether) {
			requests = append(requests, &wire.PastRequest{Files: some})
		}
		if len(files) == 0 { // Most places turn out to have their files still.
			requests = n.takePlaces()
		}
		if err := inParallel(n, requests, n.ask); err != nil {
			return err
		}
	}
	return nil
}

// survey notes what the device knows, and what its ops may have become.
func (n *narrow) survey() {
	var places []*wire.Place
	note := func(e tree.File) {
		n.files[e.ID], n.files[e.Landed] = true, true
		if state := n.stateOf(e.Key); e.IsDir() && state == listed {
			n.listed[e.ID] = true
		} else if e.IsDir() && state == open {
			n.wantSettings(e.ID)
		}
		for _, place := range []*wire.Place{e.Place, e.Remote.GetPlace()} {
			if place != nil && !n.IsListed(n.f.Key(place.Directory)) {
				places = append(places, place)
			}
		}
	}
	n.Core.Each(n.f, note)
	n.Core.Locked(func() {
		note(n.Core.Get(n.f.Root()))
		for o := range n.Core.Queue(n.f, 0) {
			n.files[o.Op.File], n.files[o.Outcome.GetFile()], n.files[wire.CopyID(o.Op.Id, 0)] = true, true, true
			places = append(places, o.Op.Place)
		}
	})
	for _, place := range places {
		n.wantPlace(place)
	}
}

func (n *narrow) wantPlace(place *wire.Place) {
	if !n.listed[place.GetDirectory()] {
		n.places[name{place.GetDirectory(), string(place.GetName())}] = true
	}
}

func (n *narrow) wantSettings(directory uint64) {
	if !n.settings[directory] {
		n.settings[directory] = true
		for _, place := range placesIn(directory, settingsIn(directory)) {
			n.wantPlace(place)
		}
	}
}

func (n *narrow) takePlaces() (requests []*wire.PastRequest) {
	var places []*wire.Place
	for at := range n.places {
		places = append(places, tree.PlaceIn(at.directory, at.name))
	}
	clear(n.places)
	for some := range slices.Chunk(places, askedTogether) {
		requests = append(requests, &wire.PastRequest{Places: some})
	}
	return requests
}

func inParallel[T any](n *narrow, all []T, read func(context.Context, T) error) error {
	reads, ctx := errgroup.WithContext(n.Core.Context())
	reads.SetLimit(narrowAtOnce)
	for _, one := range all {
		if ctx.Err() == nil {
			reads.Go(func() error { return read(ctx, one) })
		}
	}
	return cmp.Or(reads.Wait(), n.Core.Context().Err())
}

func (n *narrow) list(ctx context.Context, directory uint64) error {
	for after := []byte(nil); ; {
		page, err := n.Remote.Past(ctx, &wire.PastRequest{Folder: n.f.Id, At: n.at, Directory: directory, List: true, After: after})
		if err = cmp.Or(err, wire.CheckRevisions(page.GetRevisions())); err != nil {
			return err
		} else if err = n.take(page.Revisions); err != nil || len(page.Next) == 0 {
			return err
		}
		after = page.Next
	}
}

func (n *narrow) ask(ctx context.Context, request *wire.PastRequest) error {
	request.Folder, request.At = n.f.Id, n.at
	revisions, err := n.readSeveral(ctx, request)
	if err != nil {
		return err
	}
	return n.take(revisions)
}

// take passes on the files that are new, and wants the way to each.
func (n *narrow) take(revisions []*wire.Revision) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var page []*wire.Revision
	for _, r := range revisions {
		if !n.met[r.File] {
			n.met[r.File], n.files[r.Place.Directory], page = true, true, append(page, r)
			n.wantSettings(r.Place.Directory)
			delete(n.places, name{r.Place.Directory, string(r.Place.Name)})
		}
	}
	return n.visit(&wire.SnapshotReply{Revisions: page})
}
