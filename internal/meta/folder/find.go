package folder

import (
	"bytes"
	"slices"

	"golang.org/x/text/unicode/norm"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	searchedNames = 100_000 // For one page.
	foundFiles    = 100
)

// fold has names match whatever their case, and however their accents are composed.
func fold(name []byte) []byte { return bytes.ToLower(norm.NFC.Bytes(name)) }

// searchedTables are gone through in turn: the names of the living, those of the deleted, and those that files used to have.
var searchedTables = []byte{nameTag, graveTag, logTag}

// Find returns a page of the files whose paths contain a text, or once did. A file may be on two pages.
// A page's token is its first key, without the folder.
func Find(r kv.Reader, request *wire.FindRequest) (_ *wire.FindReply, err error) {
	defer kv.Catch(&err)
	v, reply := view{r, request.Folder}, &wire.FindReply{}
	tag, from := byte(nameTag), []byte(nil)
	if len(request.Page) != 0 {
		tag, from = request.Page[0], request.Page[1:]
	}
	_, later, known := bytes.Cut(searchedTables, []byte{tag})
	if !known {
		return nil, rpc.Errorf(rpc.Invalid, "that is not a page of a search")
	}
	if request.LastNames {
		later = bytes.TrimSuffix(later, []byte{logTag})
	}
	reply.NextPage = bytes.Clone(later[:min(len(later), 1)])
	parts := bytes.Split(fold(cleanPath([]byte(request.Text))), []byte("/"))
	last, table, names, searched := parts[len(parts)-1], v.table(tag), newPaths(v.head), 0
	fits := func(name []byte) bool {
		at := bytes.Index(fold(name), last)
		return at == 0 || at > 0 && len(parts) == 1
	}
	above, listed := ancestry{v, parts[:len(parts)-1], map[[2]uint64]bool{}}, map[uint64]bool{}
	matches := func(p *wire.Place) bool { return fits(p.Name) && above.fits(p.Directory, len(above.parts)) }
	var p page
	kv.Scan(v, v.table(tag).Raw(from), table.End(), func(key, value []byte) bool {
		if searched++; searched > searchedNames || len(reply.Paths) == foundFiles || p.full() {
			reply.NextPage = append([]byte{tag}, key[len(table):]...)
			return false
		}
		var file uint64
		switch name := key[len(table)+8:]; {
		case tag == nameTag && fits(name):
			file = kv.LastNumber(value)
		case tag == graveTag && fits(name[:len(name)-9]):
			file = kv.LastNumber(key)
		case tag == logTag:
			if old := kv.Decode[wire.LogEntry](key, value).Revision; matches(old.Place) {
				file = old.File
			}
		}
		if file == 0 || listed[file] {
			return true
		}
		listed[file] = true
		if head := v.head(file); head != nil && head.Purge == nil && matches(head.Place) == (tag != logTag) {
			p.add(head)
			reply.Revisions, reply.Paths = p.revisions, append(reply.Paths, names.of(head))
		}
		return true
	})
	return reply, nil
}

// ancestry matches directories against the parts of a text, under any names that they have had.
type ancestry struct {
	view
	parts [][]byte
	known map[[2]uint64]bool
}

// fits reports whether a directory's path has ended in the first n parts.
func (a ancestry) fits(directory uint64, n int) bool {
	if n == 0 || directory == wire.RootDirectory {
		return n == 0
	}
	question := [2]uint64{directory, uint64(n)}
	if _, asked := a.known[question]; !asked {
		file, node := a.node(directory)
		a.known[question] = node != nil && slices.ContainsFunc(append(a.numbers(a.chainKey(file)), node.Seq), func(seq uint64) bool {
			place := a.entry(seq).Revision.Place
			start, ends := bytes.CutSuffix(fold(place.Name), a.parts[n-1])
			return ends && (n == 1 || len(start) == 0) && a.fits(place.Directory, n-1)
		})
	}
	return a.known[question]
}
