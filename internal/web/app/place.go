package app

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"vouch/internal/web/download"
	"vouch/internal/web/save"
	"vouch/internal/web/scope"
	"vouch/internal/web/thumbnail"
	"vouch/internal/wire"
)

// pageSize is how many files a page lists. A directory with more is in the servers' order, which is by bytes.
const pageSize = 400

// place is what a person's folder and a link have in common.
type place struct {
	download.Recipient
	base, title string // Its root's address and name.
}

// item is a file on a page.
type item struct {
	*wire.Revision
	Look         kind
	Lock         *wire.Lock
	Name, URL    string
	In, Parent   string // Its directory, for people and as an address.
	MayBeChanged bool
}

// IsDirectory is for templates.
func (i item) IsDirectory() bool { return i.Kind == wire.Kind_DIRECTORY }

// IsFile is too.
func (i item) IsFile() bool { return i.Kind == wire.Kind_FILE }

// Tag stands for its bytes.
func (i item) Tag() string { return download.ETag(i.Content) }

func (p place) address(within string) string {
	names := strings.Split(within, "/")
	for i, name := range names {
		names[i] = url.PathEscape(name)
	}
	return p.base + "/" + strings.Join(names, "/")
}

func (p place) item(file *wire.Listed) item {
	directory, name := path.Split(string(file.Path))
	if directory = strings.TrimSuffix(directory, "/"); name == "" {
		name = p.title
	}
	return item{
		Revision: file.Revision, Look: kindOf(file.Revision), Lock: file.Lock,
		Name: name, URL: p.address(string(file.Path)), In: path.Join(p.title, directory), Parent: p.address(directory),
	}
}

func (p place) items(files []*wire.Listed) (items []item) {
	for _, file := range files {
		items = append(items, p.item(file))
	}
	return items
}

// crumbs lead from the root to a path's directory.
func (p place) crumbs(within string) (crumbs []item) {
	for ; within != ""; within = strings.TrimSuffix(within, "/") {
		within, _ = path.Split(within)
		crumbs = slices.Insert(crumbs, 0, item{Name: path.Base(path.Join(p.title, within)), URL: p.address(strings.TrimSuffix(within, "/"))})
	}
	return crumbs
}

// send answers with a file's bytes, its thumbnail, or a directory's zip.
func (a *App) send(w http.ResponseWriter, r *http.Request, p place, file item) error {
	switch query := r.URL.Query(); {
	case file.Deleted || file.Kind == wire.Kind_SYMLINK:
		return scope.ErrNoFile
	case query.Has("only") && query.Get("only") != file.Tag(): // A player must not join the ranges of two revisions.
		return scope.ErrNoFile
	case query.Has("thumbnail"):
		return a.sendThumbnail(w, r, p, file, query.Get("thumbnail") == "large")
	case file.IsDirectory():
		return a.sender.Zip(w, r, p.Recipient, file.File, file.Name)
	}
	return a.sender.File(w, r, p.Recipient, file.Revision, file.Look.mediaType)
}

func (a *App) sendThumbnail(w http.ResponseWriter, r *http.Request, p place, file item, large bool) (err error) {
	ctx, cancel := context.WithTimeout(r.Context(), 3*pageTimeout)
	defer cancel()
	size, tag := thumbnail.Small, `"`+download.ETag(file.Content)+`"`
	var picture []byte
	if r.Header.Get("If-None-Match") != tag {
		if large { // That is as good as the picture.
			size, err = thumbnail.Large, a.sender.Record(ctx, p.Recipient, file.Revision)
		}
		if err == nil {
			picture, err = a.thumbnails.Of(ctx, fmt.Sprint(p.FolderID(), tag), download.NewReader(ctx, a.admin.Blocks, p.FolderID(), file.Content), size)
		}
		if err != nil {
			return err
		}
	}
	download.Inert(w.Header(), "preview", http.DetectContentType(picture))
	w.Header().Set("ETag", tag)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(picture))
	return nil
}

// list returns a page of a directory, and the token of the next.
func (p place) list(ctx context.Context, request *wire.BrowseRequest, token string) (_ []item, next string, _ error) {
	request.Page, _ = hex.DecodeString(token) // Anything else starts early.
	request.Limit = pageSize
	reply, err := p.Browse(ctx, request)
	items := p.items(reply.GetListed())
	if token == "" && len(reply.GetNextPage()) == 0 {
		sortItems(items)
	}
	return items, hex.EncodeToString(reply.GetNextPage()), err
}

// page returns the template and the data that show what a request has found.
func (p place) page(ctx context.Context, r *http.Request, found *wire.BrowseReply, list wire.BrowseRequest_List) (name string, _ view, _ error) {
	file := p.item(found.Found)
	v := view{"Title": file.Name, "File": file, "Crumbs": p.crumbs(string(found.Found.Path)), "Seen": save.MomentOf(found.Head)}
	if file.IsDirectory() {
		items, next, err := p.list(ctx, &wire.BrowseRequest{File: file.File, List: list}, r.FormValue("page"))
		v["Items"], v["Next"], v["Layout"] = items, next, layoutFor(r, items)
		return "directory", v, err
	} else if len(found.Found.Path) == 0 {
		return "file", v, nil
	}
	siblings, _, err := p.list(ctx, &wire.BrowseRequest{File: file.Place.Directory, List: wire.BrowseRequest_CHILDREN}, "")
	siblings = slices.DeleteFunc(siblings, func(i item) bool { return !i.IsFile() })
	at := slices.IndexFunc(siblings, func(i item) bool { return i.File == file.File })
	if at > 0 {
		v["Before"] = siblings[at-1]
	}
	if at >= 0 && at+1 < len(siblings) {
		v["After"] = siblings[at+1]
	}
	return "file", v, err
}

// layoutFor shows pictures as a grid, until its person has chosen.
func layoutFor(r *http.Request, items []item) string {
	pictures := len(slices.DeleteFunc(slices.Clone(items), func(i item) bool { return !i.Look.Thumbnail }))
	if chosen, err := r.Cookie("vouch-layout"); err == nil && chosen.Value == "grid" || err != nil && 3*pictures > len(items) {
		return "grid"
	}
	return "list"
}
