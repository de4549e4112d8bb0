package console

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"vouch/internal/access"
	"vouch/internal/config"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// week is how long a device's token works, and a farm's node may stay away.
const week = 7 * 24 * time.Hour

func (c *console) routePeople(private *http.ServeMux) {
	private.Handle("GET /users", page("users", c.parties(wire.Party_USER)))
	private.Handle("GET /groups", page("groups", c.parties(wire.Party_GROUP)))
	private.Handle("GET /user", page("user", c.user))
	private.Handle("GET /group", page("group", c.group))
	private.Handle("POST /user", action(c.changeParty(wire.Party_USER)))
	private.Handle("POST /group", action(c.changeParty(wire.Party_GROUP)))
	private.Handle("POST /member", action(c.changeMember))
	private.Handle("POST /folder", action(c.changeFolder))
	// A token is shown once, in the answer itself, and is in no address.
	private.Handle("POST /invite", page("token", c.invite))
	private.Handle("POST /farm", page("token", c.addFarmToken))
}

func (c *console) parties(kind wire.Party_Kind) func(context.Context, *http.Request) (any, error) {
	return func(ctx context.Context, r *http.Request) (any, error) {
		list, err := c.admin.Meta.Parties(ctx, &wire.PartiesRequest{Kind: kind, List: listing(r)})
		return view{"List": list, "Prefix": r.FormValue("prefix")}, err
	}
}

func (c *console) user(ctx context.Context, r *http.Request) (any, error) {
	return c.admin.Party(ctx, wire.UserNamed(r.FormValue("name")))
}

func (c *console) group(ctx context.Context, r *http.Request) (any, error) {
	group, err := c.admin.Party(ctx, wire.GroupNamed(r.FormValue("name")))
	if err != nil {
		return nil, err
	}
	users, err := c.admin.Meta.Parties(ctx, &wire.PartiesRequest{Of: group.Party, List: listing(r)})
	if err != nil {
		return nil, err
	}
	tokens, err := c.admin.FarmTokens(ctx)
	tokens = slices.DeleteFunc(tokens, func(t *wire.FarmToken) bool { return t.GroupId != group.Id })
	return view{"Group": group, "Users": users, "Tokens": tokens, "Now": time.Now()}, err
}

// typed returns a field without the spaces that come with pasting.
func typed(r *http.Request, field string) string { return strings.TrimSpace(r.FormValue(field)) }

// typedNames splits a list of users or devices.
func typedNames(r *http.Request) []string {
	return slices.Compact(slices.Sorted(strings.FieldsFuncSeq(r.FormValue("names"), func(c rune) bool { return unicode.IsSpace(c) || c == ',' || c == ';' })))
}

func pageOf(kind, name string) string { return "/" + kind + "?name=" + url.QueryEscape(name) }

var (
	errUnconfirmed = rpc.Errorf(rpc.Invalid, "Nothing was changed: type the name to confirm.")
	errBlankForm   = rpc.Errorf(rpc.Invalid, "Nothing was changed: the form names nothing to do.")
)

// changeParty goes by the id in the form, so that an old page cannot reach another who has had the name since.
func (c *console) changeParty(kind wire.Party_Kind) func(context.Context, *http.Request) (string, error) {
	return func(ctx context.Context, r *http.Request) (next string, _ error) {
		id, _ := strconv.ParseUint(r.FormValue("id"), 10, 64) // Without one, the name decides.
		word, party := access.Word(kind), &wire.Party{Kind: kind, Id: id, Name: typed(r, "name")}
		one := func(verb wire.AccessStep_Verb) []*wire.AccessStep {
			return []*wire.AccessStep{{Verb: verb, Party: party, Name: typed(r, "to")}}
		}
		var steps []*wire.AccessStep
		do, next := r.FormValue("do"), pageOf(word, party.Name)
		if (do == "disable" || do == "delete") && typed(r, "confirm") != party.Name {
			return "", errUnconfirmed
		}
		switch do {
		case "add":
			if steps = one(wire.AccessStep_ADD); kind == wire.Party_USER {
				steps, next = access.Each(wire.AccessStep_ADD, kind, typedNames(r)...), "/users"
			}
		case "rename":
			steps, next = one(wire.AccessStep_RENAME), pageOf(word, typed(r, "to"))
		case "delete":
			steps, next = one(wire.AccessStep_DELETE), "/"+word+"s"
		case "disable":
			steps = one(wire.AccessStep_DISABLE)
		case "enable":
			steps = one(wire.AccessStep_ENABLE)
		case "assign":
			steps = access.Assigning(party, typedNames(r)...)
		case "join":
			steps = access.Grouping(wire.AccessStep_JOIN, party, typedNames(r)...)
		case "leave":
			steps = access.Grouping(wire.AccessStep_LEAVE, party, typedNames(r)...)
		case "revoke-token":
			steps = one(wire.AccessStep_REVOKE_TOKEN)
		case "revoke-nodes":
			steps = one(wire.AccessStep_REVOKE_NODES)
		}
		if len(steps) == 0 {
			return "", errBlankForm
		}
		return next, c.admin.ChangeAccess(ctx, steps...)
	}
}

func (c *console) changeMember(ctx context.Context, r *http.Request) (next string, err error) {
	permission, known := wire.Permission_value[r.FormValue("permission")]
	if !known {
		return "", errBlankForm
	}
	m := &wire.Membership{Folder: typed(r, "folder"), Device: r.FormValue("kind") + typed(r, "who"), Permission: wire.Permission(permission)}
	if until := typed(r, "until"); until != "" && until != "for good" {
		if m.UntilNs, err = access.ParseUntil(until, time.Now().UTC()); err != nil {
			return "", rpc.Errorf(rpc.Invalid, "Nothing was changed: %v.", err)
		}
	}
	next = pageOf("folder", m.Folder) + "#members"
	if party := access.ParseWho(m.Device); party != nil && r.Form.Has("stay") {
		next = pageOf(access.Word(party.Kind), party.Name)
	}
	if err = c.admin.Change(ctx, &wire.Change{Memberships: []*wire.Membership{m}}); err == nil && m.Permission == wire.Permission_NONE {
		if warning := c.admin.StillHas(ctx, m.Folder, m.Device); warning != "" {
			err = rpc.Errorf(rpc.Exists, "That grant was removed, but %s", warning)
		}
	}
	return next, err
}

func (c *console) changeFolder(ctx context.Context, r *http.Request) (next string, _ error) {
	switch name, do := typed(r, "name"), r.FormValue("do"); {
	case do == "create":
		return pageOf("folder", name), c.admin.Change(ctx, &wire.Change{CreateFolders: []string{name}})
	case do == "rename":
		return pageOf("folder", typed(r, "new")), c.admin.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_RENAME_FOLDER, Folder: name, Name: typed(r, "new")})
	case do != "delete":
		return "", errBlankForm
	case typed(r, "confirm") != name:
		return "", errUnconfirmed
	default:
		return "/folders", c.admin.DeleteFolder(ctx, name)
	}
}

func (c *console) invite(ctx context.Context, r *http.Request) (any, error) {
	user, device := typed(r, "name"), typed(r, "device")
	if access, err := c.admin.Meta.Access(ctx, &wire.AccessRequest{Device: device}); err != nil && rpc.CodeOf(err) != rpc.NotFound {
		return nil, err
	} else if had := access.GetDevice(); had != nil && (had.User != user || len(had.PublicKey) > 0) {
		return nil, rpc.Errorf(rpc.Exists, "No token was made: the device %q already exists. Choose another name. `vouch admin device add` can take a revoked one's, which gives up its held files and any later wipe.", device)
	}
	tokens, err := c.admin.AddDevicesOf(ctx, user, []string{device}, week)
	if err != nil {
		return nil, err
	}
	return view{"Token": tokens[0], "For": device, "Terms": "It works once, and for seven days.", "Back": pageOf("user", user)}, nil
}

func (c *console) addFarmToken(ctx context.Context, r *http.Request) (any, error) {
	var valid config.Duration
	if err := valid.UnmarshalText([]byte(typed(r, "valid"))); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "No token was made: %v.", err)
	}
	group := typed(r, "name")
	token, err := c.admin.AddFarmToken(ctx, group, valid.Duration, week)
	return view{"Token": token, "For": group, "Terms": "It enrols any number of machines, until it expires or is revoked.", "Back": pageOf("group", group)}, err
}
