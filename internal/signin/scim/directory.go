package scim

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/schema"
	"google.golang.org/protobuf/proto"

	"vouch/internal/cluster"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const pageSize = 1000

// directory is the users, or the groups.
type directory struct {
	admin    *cluster.Admin
	kind     wire.Party_Kind
	resource string
	key      string // The attribute that has the name.
	schema   schema.Schema
}

func (d directory) endpoint() string { return "/" + d.resource + "s" }

func idOf(party *wire.Party) string { return fmt.Sprintf("%016x", party.Id) }

// partyWith refers to nobody if the id is none of ours.
func partyWith(kind wire.Party_Kind, id string) *wire.Party {
	number, err := strconv.ParseUint(id, 16, 64)
	if err != nil {
		number = 0
	}
	return &wire.Party{Kind: kind, Id: number}
}

// valuesOf returns the attributes as the provider last gave them.
func (d directory) valuesOf(party *wire.Party) map[string]any {
	values := map[string]any{}
	_ = json.Unmarshal(party.Profile, &values) // One that a command added has none.
	values["displayName"], values["externalId"] = party.DisplayName, party.ExternalId
	values[d.key] = party.Name
	maps.DeleteFunc(values, func(_ string, value any) bool { return value == "" || value == nil })
	return values
}

// partyOf is the reverse.
func (d directory) partyOf(id uint64, values map[string]any) *wire.Party {
	rest := maps.Clone(values)
	take := func(name string) string {
		value, _ := rest[name].(string)
		delete(rest, name)
		return value
	}
	party := &wire.Party{Kind: d.kind, Id: id, Name: strings.TrimSpace(take(d.key)), DisplayName: take("displayName"), ExternalId: take("externalId")}
	delete(rest, "members")
	party.Profile, _ = json.Marshal(rest) // It was JSON.
	return party
}

func (d directory) describe(r *http.Request, party *wire.Party) (scim.Resource, error) {
	values := d.valuesOf(party)
	if d.kind == wire.Party_USER {
		values["active"] = !party.Disabled
	} else if wantsMembers(r) {
		users, err := d.admin.Parties(r.Context(), &wire.PartiesRequest{Of: party})
		if err != nil {
			return scim.Resource{}, err
		}
		members := make([]any, len(users))
		for i, user := range users {
			members[i] = map[string]any{"value": idOf(user), "display": user.Name}
		}
		values["members"] = members
	}
	values["id"] = idOf(party) // For filters.
	return scim.Resource{ID: idOf(party), Attributes: values, Meta: scim.Meta{Created: new(time.Unix(0, party.AddedNs).UTC())}}, nil
}

func wantsMembers(r *http.Request) bool {
	names := func(parameter string) bool {
		return strings.Contains(strings.ToLower(r.URL.Query().Get(parameter)), "members")
	}
	return names("filter") || names("attributes") || !names("excludedAttributes") && !r.URL.Query().Has("attributes")
}

func (d directory) read(r *http.Request, ref *wire.Party) (scim.Resource, error) {
	detail, err := d.admin.Meta.Party(r.Context(), ref)
	if err != nil {
		return scim.Resource{}, err
	}
	return d.describe(r, detail.Party)
}

func (d directory) Get(r *http.Request, id string) (_ scim.Resource, err error) {
	defer translating(&err)
	return d.read(r, partyWith(d.kind, id))
}

func (d directory) Create(r *http.Request, values scim.ResourceAttributes) (_ scim.Resource, err error) {
	defer translating(&err)
	party := d.partyOf(0, values)
	steps := []*wire.AccessStep{{Verb: wire.AccessStep_ADD, Party: party}}
	if values["active"] == false {
		steps = append(steps, &wire.AccessStep{Verb: wire.AccessStep_DISABLE, Party: party, ByProvider: true})
	}
	if err := d.admin.ChangeAccess(r.Context(), steps...); err != nil {
		return scim.Resource{}, err
	}
	made, err := d.admin.Meta.Party(r.Context(), party)
	if err != nil {
		return scim.Resource{}, err
	}
	var members regrouping
	members.set(valuesIn(values["members"]), true)
	_, joining, _ := d.stepsOf(r.Context(), made.Party, members) // Only emptying can fail.
	if err := d.regroup(r.Context(), joining); err != nil {
		return scim.Resource{}, err
	}
	return d.describe(r, made.Party)
}

// lastGiven returns a party as the provider left it. A restore repeats the last disabling, but no attributes.
func (d directory) lastGiven(ctx context.Context, id string) (*wire.Party, error) {
	detail, err := d.admin.Meta.Party(ctx, partyWith(d.kind, id))
	if detail.GetDeactivated() || detail.GetOverruled() {
		values := d.valuesOf(detail.Party)
		values["active"] = !detail.Deactivated
		detail.Party.Profile = d.partyOf(0, values).Profile
	}
	return detail.GetParty(), err
}

func (d directory) Replace(r *http.Request, id string, values scim.ResourceAttributes) (_ scim.Resource, err error) {
	defer translating(&err)
	old, err := d.lastGiven(r.Context(), id)
	if err != nil {
		return scim.Resource{}, err
	}
	members := regrouping{emptying: d.kind == wire.Party_GROUP}
	members.set(valuesIn(values["members"]), true)
	if err := d.update(r.Context(), old, values, members); err != nil {
		return scim.Resource{}, err
	}
	return d.read(r, old)
}

func (d directory) Patch(r *http.Request, id string, operations []scim.PatchOperation) (_ scim.Resource, err error) {
	defer translating(&err)
	old, err := d.lastGiven(r.Context(), id)
	if err != nil {
		return scim.Resource{}, err
	}
	values, members := d.valuesOf(old), regrouping{}
	for _, o := range operations {
		if !strings.EqualFold(o.Path.AttributePath.AttributeName, "members") {
			d.apply(values, o)
		} else if err := members.apply(o); err != nil {
			return scim.Resource{}, err
		}
	}
	if err := d.update(r.Context(), old, values, members); err != nil || d.kind == wire.Party_GROUP {
		return scim.Resource{}, err // No content, so that adding one member does not cost listing them all.
	}
	return d.read(r, old)
}

// update takes access away first and gives it last, so that a name which is refused neither keeps anyone in nor lets anyone in.
// It enables only when the provider changes its mind, and so does not undo an administrator's `user disable`.
func (d directory) update(ctx context.Context, old *wire.Party, values map[string]any, members regrouping) error {
	leaving, joining, err := d.stepsOf(ctx, old, members)
	if err != nil {
		return err
	} else if err := d.regroup(ctx, leaving); err != nil {
		return err
	}
	stored, ref := d.valuesOf(old), partyWith(d.kind, idOf(old))
	if values["active"] == nil && stored["active"] != nil {
		values["active"] = stored["active"]
	}
	if values["active"] == false && (!old.Disabled || stored["active"] != false) {
		stored["active"] = false
		if err := d.admin.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_DISABLE, Party: ref, ByProvider: true}, &wire.AccessStep{Verb: wire.AccessStep_UPDATE, Party: d.partyOf(old.Id, stored)}); err != nil {
			return err
		}
	}
	if party := d.partyOf(old.Id, values); !proto.Equal(party, d.partyOf(old.Id, stored)) {
		var steps []*wire.AccessStep
		if values["active"] == true && stored["active"] == false {
			steps = append(steps, &wire.AccessStep{Verb: wire.AccessStep_ENABLE, Party: ref})
		}
		if err := d.admin.ChangeAccess(ctx, append(steps, &wire.AccessStep{Verb: wire.AccessStep_UPDATE, Party: party})...); err != nil {
			return err
		}
	}
	return d.regroup(ctx, joining)
}

func (d directory) Delete(r *http.Request, id string) (err error) {
	defer translating(&err)
	return d.admin.ChangeAccess(r.Context(), &wire.AccessStep{Verb: wire.AccessStep_DELETE, Party: partyWith(d.kind, id)})
}

func (d directory) GetAll(r *http.Request, asked scim.ListRequestParams) (_ scim.Page, err error) {
	defer translating(&err)
	roster, err := d.candidates(r.Context(), asked)
	if err != nil {
		return scim.Page{}, err
	}
	page := scim.Page{TotalResults: int(roster.Total), Resources: []scim.Resource{}}
	for _, party := range roster.Parties {
		resource, err := d.describe(r, party)
		if err != nil {
			return scim.Page{}, err
		} else if asked.FilterValidator == nil || asked.FilterValidator.PassesFilter(resource.Attributes) == nil {
			page.Resources = append(page.Resources, resource)
		}
	}
	if found := page.Resources; asked.FilterValidator != nil {
		first := min(len(found), asked.StartIndex-1)
		page = scim.Page{TotalResults: len(found), Resources: found[first:min(len(found), first+asked.Count)]}
	}
	return page, nil
}

// candidates returns the page that was asked for, or all who might pass the filter. It refuses one that would read everybody.
func (d directory) candidates(ctx context.Context, asked scim.ListRequestParams) (*wire.Roster, error) {
	if asked.FilterValidator == nil {
		return d.admin.Meta.Roster(ctx, &wire.RosterRequest{Kind: d.kind, Skip: uint32(min(asked.StartIndex-1, 1<<30)), Count: uint32(asked.Count)})
	}
	var ref *wire.Party
	expression := asked.FilterValidator.GetFilter()
	unescape(expression)
	byElement(expression)
	if name, found := equalTo(expression, d.key); found {
		ref = &wire.Party{Kind: d.kind, Name: name}
	} else if id, found := equalTo(expression, "id"); found {
		ref = partyWith(d.kind, id)
	} else if id, found := equalTo(expression, "externalId"); found && id != "" {
		return d.admin.Meta.Roster(ctx, &wire.RosterRequest{Kind: d.kind, ExternalId: id, Count: pageSize})
	} else {
		return nil, scimerrors.ScimError{Status: http.StatusBadRequest, ScimType: scimerrors.ScimTypeInvalidFilter, Detail: "a filter must have eq on " + d.key + ", externalId or id"}
	}
	detail, err := d.admin.Meta.Party(ctx, ref)
	if rpc.CodeOf(err) == rpc.NotFound {
		return &wire.Roster{}, nil
	}
	return &wire.Roster{Parties: []*wire.Party{detail.GetParty()}}, err
}
