package folder

import (
	"bytes"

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

// Find returns a page of the files whose names contain a text: the living, and then the deleted.
// A page's token is its first key, without the folder.
func Find(r kv.Reader, request *wire.FindRequest) (_ *wire.FindReply, err error) {
	defer kv.Catch(&err)
	v, reply := view{r, request.Folder}, &wire.FindReply{}
	tag, from := byte(nameTag), []byte(nil)
	if len(request.Page) != 0 {
		tag, from = request.Page[0], request.Page[1:]
	}
	if tag != nameTag && tag != graveTag {
		return nil, rpc.Errorf(rpc.Invalid, "that is not a page of a search")
	}
	if tag == nameTag {
		reply.NextPage = []byte{graveTag}
	}
	text := fold(cleanPath([]byte(request.Text)))
	last, table, names, searched := text[bytes.LastIndexByte(text, '/')+1:], v.table(tag), newPaths(v.head), 0
	var p page
	kv.Scan(v, v.table(tag).Raw(from), table.End(), func(key, value []byte) bool {
		if searched++; searched > searchedNames || len(reply.Paths) == foundFiles || p.full() {
			reply.NextPage = append([]byte{tag}, key[len(table):]...)
			return false
		}
		name, file := key[len(table)+8:], value
		if tag == graveTag {
			name, file = name[:len(name)-9], key
		}
		if !bytes.Contains(fold(name), last) {
			return true
		}
		if head := v.head(kv.LastNumber(file)); head != nil {
			if path := names.of(head); bytes.Contains(fold(path), text) {
				p.add(head)
				reply.Revisions, reply.Paths = p.revisions, append(reply.Paths, path)
			}
		}
		return true
	})
	return reply, nil
}
