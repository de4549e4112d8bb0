package folder

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Whatever had a name at a retained position has it still, or lies deleted there, or is listed as having left it.
// So the past of a name costs what that name has had, whatever the folder's size.

// ErrDeparturesUnlisted means that a folder needs ShardCommand.ListDepartures first.
var ErrDeparturesUnlisted = errors.New("the names that files left in earlier formats have yet to be listed")

// Past reads a folder as it was.
func Past(r kv.Reader, request *wire.PastRequest) (_ *wire.PastReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	state := v.state()
	at, err := v.position(state, request)
	if err != nil {
		return nil, err
	} else if listedFrom(state) > at.Seq+1 {
		return nil, ErrDeparturesUnlisted
	}
	reply := &wire.PastReply{At: at, Purges: state.Usage.GetPurges()}
	if len(request.WayWith) > 0 {
		reply.Revisions = v.wayAt(at.Seq, request.Directory, request.WayWith[:min(len(request.WayWith), mostWayNames)], reply.Purges > 0)
		return reply, nil
	}
	if len(request.Files)+len(request.Places) > 0 {
		reply.Revisions, reply.Answered = v.severalAt(at.Seq, request.Files, request.Places, reply.Purges > 0)
		return reply, nil
	}
	candidates := map[string][]uint64{}
	if place := (&wire.Place{Directory: request.Directory, Name: request.Name}); request.List {
		reply.Next = v.everNamedIn(request.Directory, request.After, int(min(cmp.Or(request.Limit, pageRevisions), pageRevisions)), candidates)
	} else if wire.CheckName(place.Name) == nil {
		candidates[string(place.Name)] = v.everNamed(place)
	}
	var p page
	for _, name := range slices.Sorted(maps.Keys(candidates)) {
		if len(reply.Next) > 0 && name > string(reply.Next) {
			break
		} else if then := v.holderAt(at.Seq, &wire.Place{Directory: request.Directory, Name: []byte(name)}, candidates[name], reply.Purges > 0); then != nil {
			if p.add(then); request.List && (p.full() || len(p.revisions) == int(request.Limit)) {
				reply.Next = []byte(name)
			}
		}
	}
	reply.Revisions = p.revisions
	return reply, nil
}

// severalAt answers for as many files, and then places, as fit a page.
func (v view) severalAt(seq uint64, files []uint64, places []*wire.Place, mayBePurged bool) (_ []*wire.Revision, answered uint32) {
	var p page
	for i := 0; i < min(len(files)+len(places), pageRevisions) && !p.full(); i++ {
		var then *wire.Revision
		if answered++; i < len(files) {
			if file, node := v.node(files[i]); node != nil {
				then = v.asOf(file, node, seq)
			}
		} else if place := places[i-len(files)]; wire.CheckName(place.GetName()) == nil {
			then = v.holderAt(seq, place, v.everNamed(place), mayBePurged)
		}
		if then != nil && !then.Deleted {
			p.add(then)
		}
	}
	return p.revisions, answered
}

const mostWayNames = 4

// wayAt returns a directory and those above it as of a position, with their files of some names. It is empty if that was no directory then.
func (v view) wayAt(seq, directory uint64, names []string, mayBePurged bool) (way []*wire.Revision) {
	for range wire.MaxDepth + 1 {
		for _, name := range names {
			if place := (&wire.Place{Directory: directory, Name: []byte(name)}); wire.CheckName(place.Name) != nil {
				continue
			} else if then := v.holderAt(seq, place, v.everNamed(place), mayBePurged); then != nil {
				way = append(way, then)
			}
		}
		if directory == wire.RootDirectory {
			return way
		}
		file, node := v.node(directory)
		if node == nil || !node.IsDirectory {
			break
		}
		then := v.asOf(file, node, seq)
		if then == nil || then.Deleted {
			break
		}
		way, directory = append(way, then), then.Place.Directory
	}
	return nil
}

func (v view) position(state *wire.FolderState, request *wire.PastRequest) (*wire.Cursor, error) {
	switch at := request.At; {
	case at != nil && (v.continues(state, at) || at.Seq < state.Expired.Seq && v.isLabel(at)):
		return at, nil
	case at != nil:
		return nil, rpc.Errorf(rpc.NotFound, "the folder no longer keeps that state")
	case request.Label != "":
		if label := v.label(request.Label); label != nil {
			return label.At, nil
		}
		return nil, rpc.Errorf(rpc.NotFound, "the folder has no label %.100q", request.Label)
	case request.TimeNs == nil:
		return state.Head, nil
	case state.Expired.Seq > 0 && *request.TimeNs < state.ExpiredTimeNs:
		return nil, rpc.Errorf(rpc.NotFound, "the folder's history begins at %s, and only labels keep what is earlier", time.Unix(0, state.ExpiredTimeNs).UTC().Format(time.RFC3339Nano))
	}
	if seq := v.lastBy(*request.TimeNs); seq > state.Expired.Seq {
		return v.entry(seq).Revision.Cursor(), nil
	}
	return &wire.Cursor{Seq: state.Expired.Seq, Revision: state.Expired.Revision, TimeNs: state.ExpiredTimeNs}, nil
}

func (v view) isLabel(at *wire.Cursor) bool {
	label := v.firstLabel(at.Seq)
	return label != nil && at.Matches(label.At)
}

// everNamed lists the files that may have had a name at some retained position, the living one first.
func (v view) everNamed(place *wire.Place) []uint64 {
	files := v.filesIn([]*wire.Place{place})
	v.filesAt(v.departuresKey(place), func(file uint64) bool {
		files = append(files, file)
		return true
	})
	return files
}

// everNamedIn does that for some of a directory's names after one. It returns the last that it has covered, or nil if it has all.
func (v view) everNamedIn(directory uint64, after []byte, limit int, files map[string][]uint64) (through []byte) {
	for _, tag := range []byte{nameTag, graveTag, departureTag} {
		prefix, left := v.table(tag).Number(directory), limit
		var last []byte
		kv.Scan(v, slices.Concat(prefix, after, []byte{1}), prefix.End(), func(key, value []byte) bool {
			name, _, _ := bytes.Cut(key[len(prefix):], []byte{0})
			if through != nil && bytes.Compare(name, through) > 0 {
				return false
			} else if !bytes.Equal(name, last) {
				if left--; left < 0 {
					through = last
					return false
				}
				last = bytes.Clone(name)
			}
			files[string(name)] = append(files[string(name)], kv.LastNumber(value))
			return true
		})
	}
	return through
}

// holderAt returns the revision of whichever of some files had a place at a position, or nil.
func (v view) holderAt(seq uint64, place *wire.Place, files []uint64, mayBePurged bool) *wire.Revision {
	for _, file := range files {
		_, node := v.node(file)
		if node == nil || node.Deleted && (node.Seq <= seq || mayBePurged && v.entry(node.Seq).Revision.Purge != nil) {
			continue
		} else if then := v.asOf(file, node, seq); then != nil && !then.Deleted && then.Place.EqualVT(place) {
			return then
		}
	}
	return nil
}

// listEarlierDepartures goes back through the log from where they were first listed.
func (s shard) listEarlierDepartures(folder uint64) {
	v := view{s.tx, folder}
	state := v.state()
	from := listedFrom(state)
	if s.format < formats.Departures || from == 0 {
		return
	}
	for left := searchedEntries; from > state.Expired.Seq+1 && left > 0; from-- {
		entry := v.entry(from - 1)
		if left -= 1 + wire.BlockCount(entry.Revision.Content.GetSize())/64; entry.Replaces == 0 {
			continue
		} else if previous := v.entry(entry.Replaces).Revision; previous.Purge == nil && !previous.Place.EqualVT(entry.Revision.Place) {
			s.tx.Set(v.departuresKey(previous.Place).Number(previous.Seq), number(previous.File))
		}
	}
	state.DeparturesFrom, s.More = from, from > state.Expired.Seq+1
	kv.Save(s.tx, v.table(folderTag), state)
}
