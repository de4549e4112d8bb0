package console

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"vouch/internal/usage"
	"vouch/internal/wire"
)

// view is a page's data: the template names what it needs.
type view map[string]any

// listing reads the page of a list that the address asks for.
func listing(r *http.Request) *wire.ListRequest {
	return &wire.ListRequest{Page: []byte(r.FormValue("page")), Prefix: r.FormValue("prefix"), Limit: pageSize}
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
	heads, err := c.admin.Meta.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{folder.Id}})
	if err != nil {
		return nil, err
	}
	head := heads.Heads[0].GetSeq()
	recent, err := c.revisions(ctx, &wire.HistoryRequest{Folder: folder.Id, AfterSeq: head - min(head, 2*listed)})
	slices.Reverse(recent.Rows)
	recent.Folder = folder.Name
	return view{"Name": folder.Name, "Usage": c.usage(ctx, folder), "Members": members, "Recent": recent, "Device": r.FormValue("device")}, err
}
