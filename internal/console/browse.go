package console

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/usage"
	"vouch/internal/wire"
)

// view is a page's data: the template names what it needs.
type view map[string]any

// listing reads the page of a list that the address asks for.
func listing(r *http.Request) *wire.ListRequest {
	return &wire.ListRequest{Page: []byte(r.FormValue("page")), Prefix: typed(r, "prefix"), Limit: pageSize}
}

func (c *console) folders(ctx context.Context, r *http.Request) (any, error) {
	request, list := listing(r), &wire.FolderList{}
	prefix := strings.ToLower(request.Prefix)
	if request.Prefix = ""; prefix != "" { // The servers mind case.
		request.Limit = 0
	}
	for began, more := time.Now(), true; more; {
		page, err := c.admin.Meta.Folders(ctx, request)
		if err != nil {
			return nil, err
		}
		list.Folders = append(list.Folders, slices.DeleteFunc(page.Folders, func(f *wire.Folder) bool { return !strings.HasPrefix(strings.ToLower(f.Name), prefix) })...)
		list.NextPage, request = page.NextPage, &wire.ListRequest{Page: page.NextPage}
		more = len(list.NextPage) > 0 && len(list.Folders) < pageSize && time.Since(began) < searchTime
	}
	return view{"List": list, "Usage": c.usage(ctx, list.Folders...), "Prefix": r.FormValue("prefix")}, nil
}

// usage is nil if a shard does not say, which must not keep the rest of a page from showing.
func (c *console) usage(ctx context.Context, folders ...*wire.Folder) []usage.Folder {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout/5)
	defer cancel()
	rows, _ := c.admin.Usage(ctx, folders...)
	return rows
}

func (c *console) audit(ctx context.Context, r *http.Request) (any, error) {
	return c.admin.Meta.Audit(ctx, listing(r))
}

func (c *console) folder(ctx context.Context, r *http.Request) (any, error) {
	folder, err := c.admin.Meta.Folder(ctx, r.FormValue("name"))
	if err != nil {
		return nil, err
	}
	request := listing(r)
	request.Folder = folder.Name
	members, err := c.admin.Meta.Members(ctx, request)
	if err != nil {
		return nil, err
	}
	shown, err := c.shownOf(ctx, members.Members)
	if err != nil {
		return nil, err
	}
	heads, err := c.admin.Meta.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{folder.Id}})
	if err != nil {
		return nil, err
	}
	head := heads.Heads[0].GetSeq()
	recent, err := c.revisions(ctx, &wire.HistoryRequest{Folder: folder.Id, AfterSeq: head - min(head, 2*listed)})
	slices.Reverse(recent.Rows)
	recent.Folder = folder.Name
	return view{"Folder": folder, "Name": folder.Name, "Usage": c.usage(ctx, folder), "Members": members, "Shown": shown, "Recent": recent, "Device": r.FormValue("device")}, err
}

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
	readings, part := meantPaths(typed, folder.Name)
	if file, err := strconv.ParseUint(r.FormValue("file"), 10, 64); err == nil {
		if typed, err = c.presentPath(ctx, folder.Id, file); err != nil {
			return nil, err
		}
	}
	for _, path := range slices.Compact(append([]string{typed}, readings...)) {
		table, err := c.revisions(ctx, &wire.HistoryRequest{Folder: folder.Id, Path: []byte(path), AfterSeq: after, WithConflictCopies: true, WithEarlierFiles: true})
		if code := rpc.CodeOf(err); err == nil || code != rpc.NotFound && code != rpc.Invalid {
			table.Folder = folder.Name
			return view{"Path": path, "Table": table}, err
		}
	}
	return c.find(ctx, folder, part, page)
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

// meantPaths reads a path as people paste it: from a mount or from `vouch status`, and with spaces, quotes or stars around it.
// The folder's name further along a relative path may be a directory's, so what follows it is only a part to search for.
func meantPaths(typed, folder string) (paths []string, part string) {
	path := strings.Trim(typed, " \t*\"'")
	before, within, found := strings.Cut("/"+path, "/"+folder+"/")
	if !found {
		return []string{path}, path
	} else if before == "" || path[0] == '/' || path[0] == '~' {
		return []string{path, within}, within
	}
	return []string{path}, within
}

// find lists the files that a text is part of, each with its newest revision.
func (c *console) find(ctx context.Context, folder *wire.Folder, text string, page []byte) (any, error) {
	table := revisionTable{Folder: folder.Name}
	for began, more := time.Now(), true; more; {
		reply, err := c.admin.Meta.Find(ctx, &wire.FindRequest{Folder: folder.Id, Text: text, Page: page})
		if err != nil {
			return nil, err
		}
		for i, revision := range reply.Revisions {
			table.Rows = append(table.Rows, revisionRow{revision, reply.Paths[i]})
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
}

type revisionRow struct {
	*wire.Revision
	Path []byte
}

func (c *console) revisions(ctx context.Context, request *wire.HistoryRequest) (table revisionTable, _ error) {
	reply, err := c.admin.Meta.History(ctx, request)
	shown := reply.GetRevisions()[:min(pageSize, len(reply.GetRevisions()))]
	for i, revision := range shown {
		table.Rows = append(table.Rows, revisionRow{revision, reply.Paths[i]})
	}
	if len(shown) > 0 && (reply.More || len(shown) < len(reply.Revisions)) {
		table.Next = shown[len(shown)-1].Seq
	}
	return table, err
}
