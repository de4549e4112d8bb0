package console

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"vouch/internal/health"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// keptForms is how many of the forms that make a token are remembered.
const keptForms = 10000

// admit refuses a form whose page showed something else than its names mean now, and one that works once and has been sent.
// Each "shown" field is a kind, an id and a name.
func (c *console) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
		defer cancel()
		once := r.FormValue("once")
		for _, shown := range r.Form["shown"] {
			if err := c.checkShown(ctx, shown); err != nil {
				renderError(w, err)
				return
			}
		}
		if wasSent, _ := c.sent.ContainsOrAdd(once, struct{}{}); wasSent && once != "" {
			renderError(w, rpc.Errorf(rpc.Exists, "That form has been sent already, so nothing more was done. Load its page again for another token."))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (c *console) checkShown(ctx context.Context, shown string) error {
	kind, rest, _ := strings.Cut(shown, " ")
	id, name, _ := strings.Cut(rest, " ")
	now, err := c.idOf(ctx, kind, name)
	if err == nil && fmt.Sprint(now) != id || rpc.CodeOf(err) == rpc.NotFound {
		return rpc.Errorf(rpc.Invalid, "Nothing was revoked or changed: since that page was loaded, the %s %q has been renamed or deleted, or its name has been added again.", kind, name)
	}
	return err
}

func (c *console) idOf(ctx context.Context, kind, name string) (any, error) {
	party := wire.UserNamed(name)
	switch kind {
	case "folder":
		folder, err := c.admin.Meta.Folder(ctx, name)
		return folder.GetId(), err
	case "device":
		access, err := c.admin.Meta.Access(ctx, &wire.AccessRequest{Device: name})
		return keyOf(access.GetDevice()), err
	case "group":
		party = wire.GroupNamed(name)
	}
	detail, err := c.admin.Meta.Party(ctx, party)
	return detail.GetParty().GetId(), err
}

// outcomeOf does not let a change that got no answer pass for one that was refused.
func outcomeOf(r *http.Request, err error) error {
	if onlyLooks(r) || statusOf(err) != http.StatusServiceUnavailable || rpc.CodeOf(err) == rpc.Denied {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "The change may still be made, so look before you repeat it: %s", health.Cause(err))
}
