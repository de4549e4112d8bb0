package app

import (
	"context"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/web/download"
	"vouch/internal/web/scope"
	"vouch/internal/web/session"
	"vouch/internal/wire"
)

const (
	shownRevisions, mostRevisions = 20, 5000
	foldersAtOnce                 = 8
	searchTime                    = 5 * time.Second
)

var errNoFolder = rpc.Errorf(rpc.NotFound, "you have no folder of that name: it may have been renamed")

// folder is one of a person's.
type folder struct {
	place
	whole scope.Folder
}

func (a *App) folderOf(me *person, grant *wire.Grant) folder {
	whole := scope.OfGrant(a.admin.Meta, grant)
	to := download.Recipient{Scope: whole.Scope, User: me.Device.User, Device: me.Device.Name, StillAllowed: func(ctx context.Context) error {
		login, err := session.Check(ctx, a.admin, me.secret)
		if err == nil && !slices.ContainsFunc(login.Grants, func(g *wire.Grant) bool { return g.Folder.Id == grant.Folder.Id }) {
			return errNoFolder
		}
		return err
	}}
	return folder{place{to, "/f/" + url.PathEscape(grant.Folder.Name), grant.Folder.Name}, whole}
}

func (f folder) mayBeChanged() bool { return f.whole.Grant.Permission == wire.Permission_WRITE }

// folderIn returns the one that a request's address names.
func (a *App) folderIn(r *http.Request, me *person) (folder, error) {
	for _, grant := range me.Grants {
		if grant.Folder.Name == r.PathValue("folder") {
			return a.folderOf(me, grant), nil
		}
	}
	return folder{}, errNoFolder
}

// eachFolder visits several at once, and returns the first error once all are done.
func (a *App) eachFolder(me *person, visit func(i int, f folder) error) error {
	var visits errgroup.Group
	visits.SetLimit(foldersAtOnce)
	for i, grant := range me.Grants {
		visits.Go(func() error { return visit(i, a.folderOf(me, grant)) })
	}
	return visits.Wait()
}

// Folders are for the templates.
func (me *person) Folders() (folders []item) {
	for _, grant := range me.Grants {
		folders = append(folders, item{Name: grant.Folder.Name, URL: "/f/" + url.PathEscape(grant.Folder.Name) + "/", MayBeChanged: grant.Permission == wire.Permission_WRITE})
	}
	return folders
}

func (a *App) home(_ context.Context, w http.ResponseWriter, _ *http.Request, me *person) error {
	render(w, http.StatusOK, "home", view{"Title": "Folders", "Me": me, "Section": "/"})
	return nil
}

func (a *App) browse(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	f, err := a.folderIn(r, me)
	if err != nil {
		return err
	}
	query, list := r.URL.Query(), wire.BrowseRequest_CHILDREN
	if query.Has("revision") {
		old, err := f.revision(ctx, query.Get("revision"))
		if err != nil {
			return err
		}
		return a.send(w, r, f.place, f.item(old))
	}
	found, err := f.Browse(ctx, &wire.BrowseRequest{Path: []byte(r.PathValue("path"))})
	switch {
	case err != nil:
		return err
	case query.Has("download") || query.Has("thumbnail"):
		return a.send(w, r, f.place, f.item(found.Found))
	case query.Has("deleted"):
		list = wire.BrowseRequest_DELETED
	}
	name, v, err := f.page(ctx, r, found, list)
	if err == nil && name == "file" {
		err = f.addHistory(ctx, v, found.Found.Path, query.Get("history"))
	}
	if err == nil {
		v["Me"], v["Section"], v["MayBeChanged"], v["Deleted"] = me, f.address(""), f.mayBeChanged(), query.Has("deleted")
		v["Offer"] = offerIn(me.Sharing[f.FolderID()], f.whole.Grant.Permission)
		render(w, http.StatusOK, name, v)
	}
	return err
}

func (f folder) revision(ctx context.Context, id string) (*wire.Listed, error) {
	raw, _ := hex.DecodeString(id) // Anything else names none.
	return f.whole.Revision(ctx, raw)
}

func (f folder) addHistory(ctx context.Context, v view, path []byte, wanted string) error {
	count, _ := strconv.Atoi(wanted) // Anything else is the usual number.
	count = min(max(count, shownRevisions), mostRevisions)
	history, err := f.whole.History(ctx, path, count+1)
	if v["History"] = history[:min(len(history), count)]; len(history) > count && count < mostRevisions {
		v["Older"] = count * 5
	}
	return err
}

func (a *App) search(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	text := strings.TrimSpace(strings.ToValidUTF8(r.FormValue("q"), ""))
	var mu sync.Mutex
	var living, deleted []item
	var partial bool
	_ = a.eachFolder(me, func(_ int, f folder) error { // What was found in time is worth showing.
		if text == "" {
			return nil
		}
		found, all, err := f.whole.Search(ctx, text, pageSize)
		mu.Lock()
		defer mu.Unlock()
		for _, file := range f.items(found) {
			if file.MayBeChanged = f.mayBeChanged(); file.Deleted {
				deleted = append(deleted, file)
			} else {
				living = append(living, file)
			}
		}
		if partial = partial || !all; len(living)+len(deleted) >= pageSize {
			cancel()
		}
		return err
	})
	sortItems(living)
	sortItems(deleted)
	render(w, http.StatusOK, "search", view{"Title": "Search", "Me": me, "Query": text, "Items": append(living, deleted...), "Partial": partial})
	return nil
}
