package app

import (
	"context"
	"net/http"
	"slices"
	"time"

	"vouch/internal/config"
	"vouch/internal/rpc"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

func (a *App) links(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	links, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{})
	if err == nil {
		slices.Reverse(links.All)
		render(w, http.StatusOK, "links", view{"Title": "Links", "Me": me, "Section": "/links", "Links": weblink.Rows(links), "New": r.FormValue("new")})
	}
	return err
}

func addLink(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person, folder uint64, path []byte) (err error) {
	var valid time.Duration
	if expires := r.PostFormValue("expires"); expires != "never" {
		if valid, err = config.ParseDuration(expires); err != nil || valid <= 0 {
			return rpc.Errorf(rpc.Invalid, "say how long the link is to work")
		}
	}
	link := weblink.New(folder, path, valid, r.PostFormValue("password"))
	if _, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{Add: link}); err != nil {
		return err
	}
	return goTo(w, r, "/links?new="+link.Name())
}

func (a *App) removeLink(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	secret, found := weblink.SecretIn(r.PostFormValue("url"))
	if !found {
		return errNoLink
	} else if _, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{Remove: secret}); err != nil {
		return err
	}
	return goTo(w, r, "/links")
}
