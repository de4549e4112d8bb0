package folder

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// browsedKeys bounds the work of one page, which may so be short and not the last.
const browsedKeys = 20_000

var errNoSuchFile = rpc.Errorf(rpc.NotFound, "there is no such file")

// Browse finds a living file under a root, and lists a page. A page's token is its first key, without what the request says.
func Browse(r kv.Reader, request *wire.BrowseRequest) (_ *wire.BrowseReply, err error) {
	defer kv.Catch(&err)
	b := &browser{view: view{r, request.Folder}, request: request}
	b.root, _ = b.node(request.Root)
	if len(request.Revision) > 0 {
		return b.fixed()
	} else if request.List == wire.BrowseRequest_UNSETTLED && b.searchedForDoubts() != wholeLog {
		return nil, ErrDoubtsUnlisted
	}
	found := b.under(cmp.Or(request.File, request.Root))
	if found == nil {
		return nil, errNoSuchFile
	}
	for name := range bytes.FieldsFuncSeq(request.Path, func(r rune) bool { return r == '/' }) {
		if file := b.occupant(&wire.Place{Directory: found.Revision.File, Name: name}); file != 0 {
			found = childOf(found, b.head(file))
		} else if request.Nearest && isDirectory(found.Revision) {
			break
		} else {
			return nil, errNoSuchFile
		}
	}
	state := b.state()
	b.reply.Found, b.reply.Head = found, state.Head
	if b.list(found); state.Locks.GetSummary().GetCount() > 0 {
		for _, listed := range append(slices.Clip(b.reply.Listed), found) {
			listed.Lock = b.lockAt(listed.Revision.Place)
		}
	}
	return &b.reply, nil
}

type browser struct {
	view
	request     *wire.BrowseRequest
	root        uint64
	reply       wire.BrowseReply
	keys, bytes int
}

// fixed finds a revision of the root, or of any file if the root is the folder's.
func (b *browser) fixed() (*wire.BrowseReply, error) {
	r := b.retained(b.request.Revision).GetRevision()
	switch {
	case r == nil || r.Deleted || r.Kind != wire.Kind_FILE || len(b.request.Path) > 0 || b.head(r.File).GetPurge() != nil:
		return nil, errNoSuchFile
	case b.root == wire.RootDirectory:
		return &wire.BrowseReply{Found: &wire.Listed{Revision: r, Path: newPaths(b.head).of(r)}}, nil
	case b.root != r.File:
		return nil, errNoSuchFile
	}
	return &wire.BrowseReply{Found: &wire.Listed{Revision: r}}, nil
}

// under returns nil unless a file is alive, and is the root or lies beneath it.
func (b *browser) under(file uint64) *wire.Listed {
	head := &wire.Revision{File: file, Kind: wire.Kind_DIRECTORY}
	if file != wire.RootDirectory {
		head = b.head(file)
	}
	switch {
	case head == nil || head.Deleted:
		return nil
	case head.File == b.root:
		return &wire.Listed{Revision: head}
	case head.Place == nil:
		return nil
	}
	return childOf(b.under(head.Place.Directory), head)
}

func childOf(parent *wire.Listed, head *wire.Revision) *wire.Listed {
	if parent == nil {
		return nil
	}
	return &wire.Listed{Revision: head, Path: bytes.TrimPrefix(slices.Concat(parent.Path, []byte("/"), head.Place.Name), []byte("/"))}
}

func (b *browser) list(found *wire.Listed) {
	switch directory := found.Revision.File; b.request.List {
	case wire.BrowseRequest_CHILDREN:
		b.scan(b.namesKey(directory), func(_, value []byte) *wire.Listed { return childOf(found, b.head(kv.LastNumber(value))) })
	case wire.BrowseRequest_DELETED:
		place, latest := &wire.Place{Directory: directory}, uint64(0)
		b.scan(b.table(graveTag).Number(directory), func(rest, _ []byte) *wire.Listed {
			if name := rest[:len(rest)-9]; !bytes.Equal(name, place.Name) {
				place.Name = bytes.Clone(name)
				latest = b.lastToLeave(place)
			}
			if kv.LastNumber(rest) != latest {
				return nil
			}
			return childOf(found, b.head(latest))
		})
	case wire.BrowseRequest_UNSETTLED:
		b.scan(b.table(copyTag), func(rest, _ []byte) *wire.Listed { return b.under(kv.LastNumber(rest)) })
		b.scan(b.table(doubtedTag), func(rest, _ []byte) *wire.Listed {
			if listed := b.under(kv.LastNumber(rest)); listed.GetRevision().GetConflictOf() == 0 {
				return listed
			}
			return nil
		})
	default:
	}
}

// lastToLeave returns the file that was deleted from a place last, or zero if the place is taken.
func (v view) lastToLeave(place *wire.Place) (latest uint64) {
	if v.occupant(place) != 0 {
		return 0
	}
	var seq uint64
	for _, file := range v.numbers(v.gravesKey(place)) {
		if _, node := v.node(file); node.GetSeq() > seq {
			latest, seq = file, node.Seq
		}
	}
	return latest
}

// scan lists what read makes of the keys with a prefix. A page's tables are scanned in the order of their tags.
func (b *browser) scan(prefix kv.Key, read func(rest, value []byte) *wire.Listed) {
	from, token := prefix, b.request.Page
	if b.reply.NextPage != nil || len(token) > 0 && token[0] > prefix[0] {
		return
	} else if len(token) > 0 && token[0] == prefix[0] {
		from = slices.Concat(prefix, token[1:])
	}
	limit := int(min(cmp.Or(b.request.Limit, pageRevisions), pageRevisions))
	kv.Scan(b, from, prefix.End(), func(key, value []byte) bool {
		if b.keys++; b.keys > browsedKeys || len(b.reply.Listed) == limit || b.bytes >= pageBytes {
			b.reply.NextPage = slices.Concat(key[:1], key[len(prefix):])
		} else if listed := read(key[len(prefix):], value); listed != nil {
			b.reply.Listed, b.bytes = append(b.reply.Listed, listed), b.bytes+listed.SizeVT()
		}
		return b.reply.NextPage == nil
	})
}
