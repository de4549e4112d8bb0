package reuse

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

// A save is probably made from its file's last save, from the file that its temporary name
// stands for, or from one that has lately been read. Each of its blocks is looked for in those.

const (
	maxOpened  = 3
	openedFor  = time.Hour
	maxOrigins = 5
	idleFor    = 5 * time.Second
	// nearBytes of an origin are sampled first. All of it is only once the save is known to be a farShare of its size, since a cold disk seeks for each sample.
	nearBytes, farShare = 2 * wire.BlockSize, 64
)

type opening struct {
	tree.Key
	at time.Time
}

type origin struct {
	mu        clock.Mutex
	near, far *splice.Finder
	misses    map[uint64]*splice.Misses // By upload. The core's lock guards the map.
	usedAt    time.Time
}

// Opened hears that a program opened a file.
func (s *Stock) Opened(e tree.File) {
	if e.Saved.GetPartial() && e.Saved.Content.GetSize() > wire.MaxSmallBytes && len(s.core.Folders()) > 1 {
		s.noteOnDemand(e.Folder, e.Saved.Content)
	}
	if e.Saved.GetContent().GetSize() > wire.MaxInlineBlockBytes {
		s.opened = slices.DeleteFunc(s.opened, func(o opening) bool { return o.Key == e.Key })
		s.opened = slices.Insert(s.opened[:min(len(s.opened), maxOpened-1)], 0, opening{e.Key, time.Now()})
	}
}

// noteOnDemand costs little for a file that is opened again, whose first block is the first to be forgotten.
func (s *Stock) noteOnDemand(f *tree.Folder, c *wire.Content) {
	blocks := min(wire.BlockCount(c.Size), maxDeparted)
	first, _ := s.onDemand.Peek(c.BlockHash(0))
	if last, _ := s.onDemand.Peek(c.BlockHash(blocks - 1)); first == f && last == f {
		return
	}
	for i := range blocks {
		s.onDemand.Add(c.BlockHash(i), f)
	}
}

// IsCopy reports a save whose bytes the servers probably have in another folder.
func (s *Stock) IsCopy(f *tree.Folder, saved *wire.Content, newBlock int) bool {
	return saved.GetSize() > wire.MaxSmallBytes && s.folderWith(f, saved.BlockHash(newBlock), saved.BlockHash(0)) != nil
}

// folderWith also takes the first block of the save, since a short last one is not listed.
func (s *Stock) folderWith(f *tree.Folder, hash, first wire.Hash) *tree.Folder {
	if from, found := s.departed.Peek(hash); found && from != f && from.Member {
		return from
	} else if from, found = s.onDemand.Peek(hash); found && from != f && from.Member {
		return from
	} else if holder := s.holderElsewhere(f, hash); holder.Folder != nil || hash == first {
		return holder.Folder
	} else if holder = s.holderElsewhere(f, first); entry.IndexOfBlock(holder.LastWhole().GetContent(), hash) >= 0 {
		return holder.Folder
	}
	return nil
}

// movingOut returns a folder whose deletion waits for a copy to be sent. After a restart that is all there is to go by.
func (s *Stock) movingOut(to *tree.Folder) *tree.Folder {
	for _, f := range s.core.Folders() {
		for first := range s.core.Queue(f, 0) {
			if first.State == outbox.Parked && f != to && s.departed.Len() == 0 {
				return f
			}
			break
		}
	}
	return nil
}

// Splicer returns the Splice of an upload for a file.
func (s *Stock) Splicer(k tree.Key, upload *outbox.Upload) func(outbox.Block, []byte) *wire.Splice {
	return func(block outbox.Block, data []byte) (found *wire.Splice) {
		var searches []search
		s.core.Locked(func() {
			if from := cmp.Or(s.folderWith(k.Folder, block.Hash, upload.Blocks[0].Hash), s.movingOut(k.Folder)); from != nil {
				found = splice.FromFolder(from.Id, block.Hash, block.Size)
			} else {
				searches = s.searches(k, upload.ID)
			}
		})
		size := uint64(upload.Blocks[len(upload.Blocks)-1].Index+1) * wire.BlockSize
		for _, in := range searches {
			if found == nil && in.misses.Allows(block.Index) {
				found = in.find(block, data, size)
				in.misses.Note(found != nil)
			}
			in.version.Close()
		}
		return found
	}
}

type search struct {
	*kept
	misses *splice.Misses
	source splice.Origin
}

// searches retains each one's version.
func (s *Stock) searches(k tree.Key, upload uint64) (searches []search) {
	var origins []*kept
	for _, likely := range s.likelyOrigins(k) {
		s.keepCurrent(s.core.Get(likely))
		for _, o := range s.kept {
			if o.Key == likely && o.origin != nil && len(origins) < maxOrigins && !slices.Contains(origins, o) {
				origins = append(origins, o)
			}
		}
	}
	for _, o := range origins {
		if o.origin.misses == nil {
			o.origin.misses = map[uint64]*splice.Misses{}
		}
		o.origin.misses[upload], o.origin.usedAt = cmp.Or(o.origin.misses[upload], new(splice.Misses)), time.Now()
		source := splice.Origin{ReaderAt: o.version.Retain().ReaderAt(s.core.LocalContext()), Content: o.content, Folder: o.Folder.Id}
		searches = append(searches, search{o, o.origin.misses[upload], source})
	}
	return searches
}

func (s *Stock) likelyOrigins(k tree.Key) []tree.Key {
	likely, place := []tree.Key{k}, s.core.Get(k).GetPlace()
	if stem := sharing.Stem(string(place.GetName())); stem != "" {
		if e := s.core.At(k.Folder, tree.PlaceIn(place.Directory, strings.TrimPrefix(stem, "."))); e.Exists() {
			likely = append(likely, e.Key)
		}
	}
	for _, o := range s.opened {
		if time.Since(o.at) < openedFor {
			likely = append(likely, o.Key)
		}
	}
	return likely
}

// keepCurrent makes an origin of a file's last save, if both the servers and this disk have that.
func (s *Stock) keepCurrent(e tree.File) {
	if !e.Exists() || !e.Folder.Member || e.Folder.Rebuilding || e.Saved.GetContent().GetSize() <= wire.MaxInlineBlockBytes ||
		!entry.SameContent(e.Saved.Content, e.Remote.GetContent()) || slices.ContainsFunc(s.kept, func(k *kept) bool { return k.Key == e.Key && k.isCurrent }) {
		return
	}
	o := &origin{usedAt: time.Now()}
	if k := s.keep(e.Key, e.Saved, func() bool { return time.Since(o.usedAt) < idleFor }); k != nil {
		k.origin, k.isCurrent = o, true
	}
}

func (in search) find(block outbox.Block, data []byte, size uint64) *wire.Splice {
	found := in.finder(&in.origin.near, nearBytes).Find(block.Index, block.Hash, data)
	if found == nil && nearBytes < in.content.Size && in.content.Size <= farShare*size {
		found = in.finder(&in.origin.far, 0).Find(block.Index, block.Hash, data)
	}
	return found
}

func (in search) finder(made **splice.Finder, sampled uint64) *splice.Finder {
	in.origin.mu.Lock()
	defer in.origin.mu.Unlock()
	if in.source.Sampled = sampled; *made == nil {
		*made = splice.NewFinder(in.source)
	}
	return *made
}
