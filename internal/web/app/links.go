package app

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

// offer is what a folder's policy leaves to a person who makes a link.
type offer struct {
	Lives         []life
	NeedsPassword bool
}

type life struct {
	Value   string
	IsUsual bool
	Words   string
}

// offerIn returns nil if the person can make none.
func offerIn(policy *wire.Sharing, has wire.Permission) *offer {
	if !weblink.MayShare(policy, has) {
		return nil
	}
	const day = 24 * time.Hour
	words := map[time.Duration]string{day: "A day", 7 * day: "A week", 30 * day: "30 days", 365 * day: "A year", weblink.ForGood: "As long as I have the folder"}
	o := &offer{NeedsPassword: policy.NeedsPassword}
	for _, wanted := range []time.Duration{day, 7 * day, 30 * day, weblink.ForGood} {
		allowed := weblink.Allowed(policy, wanted)
		l := life{weblink.Spell(allowed), allowed == weblink.Allowed(policy, weblink.Usual), words[allowed]}
		if l.Words == "" {
			l.Words = l.Value
		}
		o.Lives = slices.Compact(append(o.Lives, l))
	}
	return o
}

func (a *App) links(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	links, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{})
	if err == nil {
		slices.Reverse(links.All)
		render(w, http.StatusOK, "links", view{"Title": "Links", "Me": me, "Section": "/links", "Links": weblink.Rows(links), "New": r.FormValue("new")})
	}
	return err
}

func addLink(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person, folder uint64, path []byte) error {
	valid, err := weblink.ParseLife(r.PostFormValue("expires"))
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "say how long the link is to work")
	}
	link := weblink.New(folder, path, valid, r.PostFormValue("password"))
	if link.Revision, err = hex.DecodeString(r.PostFormValue("revision")); err != nil {
		return rpc.Errorf(rpc.Invalid, "that is no revision")
	} else if _, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{Add: link}); err != nil {
		return err
	}
	return goTo(w, r, "/links?new="+weblink.NameOf(link.Secret))
}

func (a *App) removeLink(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	name, found := weblink.NameIn(r.PostFormValue("url"))
	if !found {
		return errNoLink
	} else if _, err := me.gateway.WebLinks(ctx, &wire.LinkRequest{Remove: name}); err != nil {
		return err
	}
	return goTo(w, r, "/links")
}
