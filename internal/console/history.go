package console

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (c *console) history(ctx context.Context, r *http.Request) (any, error) {
	folder, err := c.admin.Meta.Folder(ctx, r.FormValue("folder"))
	if err != nil {
		return nil, err
	}
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // Anything else starts at the beginning.
	typed, page := r.FormValue("path"), []byte(r.FormValue("page"))
	if r.Form.Has("search") {
		return c.find(ctx, folder, typed, page)
	}
	meant := meantPath(typed, folder.Name)
	if file, err := strconv.ParseUint(r.FormValue("file"), 10, 64); err == nil {
		if typed, err = c.presentPath(ctx, folder.Id, file); err != nil {
			return nil, err
		}
	}
	for _, path := range slices.Compact([]string{typed, meant, unescaped(meant)}) {
		request := &wire.HistoryRequest{Folder: folder.Id, Path: []byte(path), AfterSeq: after, WithConflictCopies: true, WithEarlierFiles: true}
		if !r.Form.Has("after") {
			request.Last = pageSize + 1
		}
		table, err := c.revisions(ctx, request)
		if code := rpc.CodeOf(err); err == nil || code != rpc.NotFound && code != rpc.Invalid {
			table.Folder = folder.Name
			return view{"Path": path, "Table": table}, err
		}
	}
	return c.find(ctx, folder, unescaped(meant), page)
}

// presentPath returns where a file is, or was deleted. A link names the file, since its revision's name may be another's by now.
func (c *console) presentPath(ctx context.Context, folder, file uint64) (string, error) {
	for after := uint64(0); ; {
		reply, err := c.admin.Meta.History(ctx, &wire.HistoryRequest{Folder: folder, File: file, AfterSeq: after})
		last := len(reply.GetRevisions()) - 1
		if last < 0 {
			return "", cmp.Or(err, error(rpc.Errorf(rpc.NotFound, "The folder has no record of that file.")))
		} else if after = reply.Revisions[last].Seq; !reply.More {
			return string(reply.Paths[last]), nil
		}
	}
}

// meantPath reads a path as people paste it: from a mount, a file manager or `vouch status`, and with spaces, quotes or stars around it.
func meantPath(typed, folder string) string {
	path := strings.Trim(typed, " \t*\"'")
	if address, err := url.Parse(path); err == nil && address.Scheme == "file" {
		path = address.Path
	}
	if _, within, found := strings.Cut("/"+path, "/"+folder+"/"); found {
		return within
	}
	return strings.TrimPrefix(path, "./")
}

var shellEscape = regexp.MustCompile(`\\(\W)`)

// unescaped drops the backslashes that a shell's completion adds.
func unescaped(path string) string { return shellEscape.ReplaceAllString(path, "$1") }

// find lists the files that a text is part of, each with its newest revision.
func (c *console) find(ctx context.Context, folder *wire.Folder, text string, page []byte) (any, error) {
	table := revisionTable{Folder: folder.Name}
	for began, more := time.Now(), true; more; {
		reply, err := c.admin.Meta.Find(ctx, &wire.FindRequest{Folder: folder.Id, Text: text, Page: page})
		if err != nil {
			return nil, err
		}
		for i, revision := range reply.Revisions {
			table.Rows = append(table.Rows, revisionRow{Revision: revision, Path: reply.Paths[i]})
		}
		page = reply.NextPage
		more = len(page) > 0 && len(table.Rows) < pageSize && time.Since(began) < searchTime
	}
	slices.SortFunc(table.Rows, func(a, b revisionRow) int { return cmp.Or(bytes.Compare(a.Path, b.Path), cmp.Compare(a.Seq, b.Seq)) })
	table.Rows = slices.CompactFunc(table.Rows, func(a, b revisionRow) bool { return a.File == b.File })
	return view{"Path": text, "Table": table, "Searched": true, "Next": page}, nil
}

// revisionTable is one page of history. Next is zero on the last.
type revisionTable struct {
	Folder string
	Rows   []revisionRow
	Next   uint64
	Cut    bool // Older ones are left out.
}

type revisionRow struct {
	*wire.Revision
	Path   []byte
	Change string // Empty if it is unknown, or a deletion.
}

// revisions returns the first page that a request asks for, or with Last set the newest.
func (c *console) revisions(ctx context.Context, request *wire.HistoryRequest) (table revisionTable, _ error) {
	more := true
	for first := true; first || more && request.Last > 0; first = false {
		reply, err := c.admin.Meta.History(ctx, request)
		if err != nil {
			return table, err
		}
		request, more = request.CloneVT(), reply.More && len(reply.Revisions) > 0
		for i, revision := range reply.Revisions {
			table.Rows, request.AfterSeq = append(table.Rows, revisionRow{Revision: revision, Path: reply.Paths[i]}), revision.Seq
		}
	}
	places := map[string]*wire.Place{}
	for _, row := range table.Rows {
		places[string(row.Id)] = row.Place
	}
	if extra := max(len(table.Rows)-pageSize, 0); request.Last > 0 {
		table.Rows, table.Cut = table.Rows[extra:], extra > 0
	} else if table.Rows = table.Rows[:len(table.Rows)-extra]; more || extra > 0 {
		table.Next = table.Rows[len(table.Rows)-1].Seq
	}
	for i, row := range table.Rows {
		if changeOf(row.Revision, places[string(row.Parent)]) == "" && !row.Deleted {
			if parent, _ := c.admin.Meta.History(ctx, &wire.HistoryRequest{Folder: request.Folder, Revision: row.Parent}); len(parent.GetRevisions()) > 0 {
				places[string(row.Parent)] = parent.Revisions[0].Place
			}
		}
		table.Rows[i].Change = changeOf(row.Revision, places[string(row.Parent)])
	}
	return table, nil
}

// changeOf says what a revision did. It may need the place of the one before, which is nil if that has expired.
func changeOf(r *wire.Revision, before *wire.Place) string {
	switch {
	case r.Deleted:
		return ""
	case len(r.Parent) == 0:
		return "new"
	case bytes.Equal(r.ContentId, r.Id):
		return "edited"
	case before == nil:
		return ""
	case !before.EqualVT(r.Place):
		return "moved"
	}
	return "attributes"
}
