package app

import (
	"context"
	"net/http"
	"strings"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/web/save"
	"vouch/internal/wire"
)

func (a *App) writer(me *person, f folder) save.Writer {
	return save.Writer{Folder: f.whole, Device: me.Device, Gateway: me.gateway, Blocks: a.admin.Blocks}
}

// change serves the forms about one path. Each names the revisions that its page showed.
func (a *App) change(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	f, err := a.folderIn(r, me)
	if err != nil {
		return err
	}
	writer, path := a.writer(me, f), []byte(r.PathValue("path"))
	switch do := r.PostFormValue("do"); do {
	case "share":
		return addLink(ctx, w, r, me, f.FolderID(), path)
	case "mkdir":
		err = writer.MakeDirectory(ctx, path, nameIn(r), r.PostForm.Has("insist"))
	case "undelete":
		err = writer.Undelete(r.Context(), path)
	case "approve", "discard":
		verb := map[string]wire.BrakeRequest_Verb{"approve": wire.BrakeRequest_APPROVE, "discard": wire.BrakeRequest_DISCARDED}[do]
		_, err = me.gateway.Brake(ctx, &wire.BrakeRequest{Folder: f.FolderID(), Verb: verb, ApprovedNs: new(time.Now().UnixNano())})
	default:
		err = changeShown(ctx, r, f, writer, do)
	}
	if err != nil {
		return err
	}
	return goTo(w, r, ownPage(r.PostFormValue("next")))
}

func nameIn(r *http.Request) []byte { return []byte(strings.TrimSpace(r.PostFormValue("name"))) }

func changeShown(ctx context.Context, r *http.Request, f folder, writer save.Writer, do string) error {
	shown, err := f.revision(ctx, r.PostFormValue("shown"))
	switch {
	case err != nil:
		return err
	case do == "accept":
		return writer.Accept(ctx, shown.Revision)
	case do == "delete":
		return writer.Delete(ctx, shown.Revision)
	case do == "rename":
		return writer.Rename(ctx, shown.Revision, nameIn(r), r.PostForm.Has("insist"))
	}
	switch other, err := f.revision(ctx, r.PostFormValue("other")); {
	case err != nil:
		return err
	case do == "restore":
		return writer.Restore(ctx, shown.Revision, other.Revision)
	case do == "keep-copy":
		return writer.KeepCopy(ctx, shown.Revision, other.Revision)
	}
	return rpc.Errorf(rpc.Invalid, "there is no such change")
}
