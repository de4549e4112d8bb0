package download

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A zip's files are logged and fetched in batches, so the log of one that is cut short names little that was not sent.
const batchFiles, batchBytes = wire.MaxDownloads, 256 << 20

// Zip answers with all under a directory but its symbolic links. Each file is whole, as it was when the walk came to it.
// It returns an error only if it has sent nothing.
func (s *Sender) Zip(w http.ResponseWriter, r *http.Request, to Recipient, directory uint64, name string) error {
	return s.send(w, r, to, nil, func(t *transfer) error {
		if Inert(t.Header(), name+".zip", "application/zip"); r.Method == http.MethodHead {
			return nil
		}
		z := &zipper{transfer: t, sender: s, archive: newArchive(t)}
		defer z.archive.discard()
		if err := z.walk(directory, ""); err != nil {
			return err
		} else if err := z.flush(); err != nil {
			return err
		}
		return z.archive.end()
	})
}

type zipper struct {
	*transfer
	sender  *Sender
	archive *archive
	batch   []entry
	bytes   uint64
}

type entry struct {
	*wire.Listed
	from *page
}

// page is one listing of the walk.
type page struct {
	request *wire.BrowseRequest
	asked   time.Time
	still   map[string]bool // The revisions that it had when it was last asked for again.
}

// walk goes by ids, so a directory that is renamed meanwhile is still whole.
func (z *zipper) walk(directory uint64, prefix string) error {
	for request := (&wire.BrowseRequest{File: directory, List: wire.BrowseRequest_CHILDREN, Limit: batchFiles}); ; {
		reply, err := z.browse(request)
		if rpc.CodeOf(err) == rpc.NotFound && prefix != "" { // It has just been deleted.
			return nil
		} else if err != nil {
			return err
		}
		from := &page{request: request.CloneVT(), asked: time.Now()}
		for _, child := range reply.Listed {
			if err := z.add(child.Revision, entryName(prefix, child.Revision.Place.Name), from); err != nil {
				return err
			}
		}
		if request.Page = reply.NextPage; len(request.Page) == 0 {
			return nil
		}
	}
}

func (z *zipper) browse(request *wire.BrowseRequest) (*wire.BrowseReply, error) {
	ctx, cancel := context.WithTimeout(z.ctx, patience)
	defer cancel()
	return z.Browse(ctx, request)
}

var drive = regexp.MustCompile(`^([A-Za-z]):`)

// entryName keeps a name from leading out of its directory where a backslash is a separator, or a letter and a colon are a drive.
func entryName(prefix string, raw []byte) string {
	name := string(raw)
	if parts := strings.Split(name, `\`); parts[0] == "" || strings.HasSuffix(parts[0], ":") || slices.Contains(parts, "..") {
		name = strings.Join(parts, "\uff3c") // Wide, as the colon below.
	}
	return drive.ReplaceAllString(prefix+name, "${1}\uff1a") // A wide colon, which a sibling is unlikely to have.
}

func (z *zipper) add(revision *wire.Revision, name string, from *page) error {
	if revision.Kind == wire.Kind_SYMLINK {
		return nil
	} else if len(z.batch) == batchFiles || z.bytes >= batchBytes {
		if err := z.flush(); err != nil {
			return err
		}
	}
	z.batch, z.bytes = append(z.batch, entry{&wire.Listed{Revision: revision, Path: []byte(name)}, from}), z.bytes+revision.Content.GetSize()
	if revision.Kind == wire.Kind_DIRECTORY {
		return z.walk(revision.File, name+"/")
	}
	return nil
}

// confirm fails if a file has been purged since it was listed, which may be hours before its turn. One question covers its whole page.
func (z *zipper) confirm(e entry) error {
	if e.Revision.Kind != wire.Kind_FILE {
		return nil
	} else if time.Since(e.from.asked) > recheck {
		reply, err := z.browse(e.from.request)
		if err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return err
		}
		e.from.asked, e.from.still = time.Now(), map[string]bool{}
		for _, child := range reply.GetListed() {
			e.from.still[string(child.Revision.Id)] = true
		}
	}
	if e.from.still == nil || e.from.still[string(e.Revision.Id)] {
		return nil
	}
	ctx, cancel := context.WithTimeout(z.ctx, patience)
	defer cancel()
	return z.Retains(ctx, e.Revision)
}

func (z *zipper) flush() error {
	blocks := &stream{blocks: z.sender.blocks, folder: z.FolderID(), window: aheadBytes}
	var files []*wire.Revision
	for _, entry := range z.batch {
		if entry.Revision.Kind == wire.Kind_FILE {
			files, blocks.contents = append(files, entry.Revision), append(blocks.contents, entry.Revision.Content)
		}
	}
	if len(files) > 0 {
		if err := z.sender.record(z.ctx, z.Recipient, files...); err != nil {
			return err
		}
	}
	for _, entry := range z.batch {
		z.current.Store(entry.Revision)
		if err := z.confirm(entry); err != nil {
			return err
		} else if err := z.archive.add(entry.Listed, func() ([]byte, error) { return blocks.next(z.ctx) }); err != nil {
			return err
		}
	}
	z.batch, z.bytes = nil, 0
	return nil
}
