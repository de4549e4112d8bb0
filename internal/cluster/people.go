package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

// ChangeAccess is Change for people, groups, farm tokens and the names of folders.
func (a *Admin) ChangeAccess(ctx context.Context, steps ...*wire.AccessStep) error {
	a.HandBack(ctx)
	err := a.Meta.ChangeAccess(ctx, steps...)
	if err == nil {
		a.keepDecisions(ctx)
	}
	return err
}

// checkPeopleKnown keeps a change from servers that would drop its dates and owners in silence.
func (a *Admin) checkPeopleKnown(ctx context.Context, change *wire.Change) error {
	if slices.ContainsFunc(change.AddDevices, func(d *wire.Device) bool { return d.User != "" }) ||
		slices.ContainsFunc(change.Memberships, func(m *wire.Membership) bool { return m.UntilNs != 0 || access.ParseWho(m.Device) != nil }) {
		return a.Meta.ChangeAccess(ctx)
	}
	return nil
}

// AddDevicesOf is AddDevices for devices that have a person's folders.
func (a *Admin) AddDevicesOf(ctx context.Context, user string, names []string, valid time.Duration) ([]string, error) {
	return a.Invite(ctx, &wire.Change{}, user, names, valid)
}

// AddFarmToken returns a token that enrols any number of machines into a group, which it makes if need be.
func (a *Admin) AddFarmToken(ctx context.Context, group string, valid, forgetAfter time.Duration) (string, error) {
	gateways, err := a.gatewaysToEnrol(ctx)
	if err != nil {
		return "", err
	}
	key := identity.NewKey()
	name := hex.EncodeToString(identity.PublicKey(key)[:4])
	listed := &wire.FarmToken{Name: name, PublicKey: identity.PublicKey(key), ValidNs: int64(valid), ForgetAfterNs: int64(forgetAfter), Maker: personIn(ctx)}
	if err := a.ChangeAccess(ctx,
		&wire.AccessStep{Verb: wire.AccessStep_ENSURE, Party: wire.GroupNamed(group)},
		&wire.AccessStep{Verb: wire.AccessStep_ADD_TOKEN, Group: wire.GroupNamed(group), Token: listed},
	); err != nil {
		return "", err
	}
	tokens, err := a.signTokens(ctx, identity.Token{Gateways: gateways, Farm: true}, []string{name}, []ed25519.PrivateKey{key}, valid)
	if err != nil {
		return "", err
	}
	return tokens[0], nil
}

// FarmTokens lists them all.
func (a *Admin) FarmTokens(ctx context.Context) (tokens []*wire.FarmToken, _ error) {
	for request, more := (&wire.ListRequest{}), true; more; more = len(request.Page) > 0 {
		list, err := a.Meta.FarmTokens(ctx, request)
		if err != nil {
			return nil, err
		}
		tokens, request = append(tokens, list.Tokens...), &wire.ListRequest{Page: list.NextPage}
	}
	return tokens, nil
}

// Parties follows a listing of users or groups through its pages, and sorts it by name.
func (a *Admin) Parties(ctx context.Context, request *wire.PartiesRequest) (all []*wire.Party, _ error) {
	for more := true; more; more = len(request.List.Page) > 0 {
		list, err := a.Meta.Parties(ctx, request)
		if err != nil {
			return nil, err
		}
		all, request = append(all, list.Parties...), &wire.PartiesRequest{Kind: request.Kind, Of: request.Of, List: &wire.ListRequest{Page: list.NextPage}}
	}
	slices.SortFunc(all, func(x, y *wire.Party) int { return cmp.Compare(x.Name, y.Name) })
	return all, nil
}

// Party is a user or a group, with what it has.
type Party struct {
	*wire.Party
	Devices []*wire.Device
	Groups  []*wire.Party // By name.
	Grants  []Grant       // By folder.
}

// Grant is one way in which a party has a folder.
type Grant struct {
	*wire.Grant
	// One of these names the group or the device that has it, unless it is the party's own.
	Through, Device string
}

// Party gathers one, as a request names it.
func (a *Admin) Party(ctx context.Context, ref *wire.Party) (Party, error) {
	detail, err := a.Meta.Party(ctx, ref)
	if err != nil {
		return Party{}, err
	}
	party := Party{Party: detail.Party, Devices: detail.Devices}
	for _, grant := range detail.Grants {
		party.Grants = append(party.Grants, Grant{Grant: grant})
	}
	for _, own := range detail.DeviceGrants {
		party.Grants = append(party.Grants, Grant{Grant: own.Grant, Device: own.Device})
	}
	if ref.Kind == wire.Party_USER {
		if party.Groups, err = a.Parties(ctx, &wire.PartiesRequest{Of: detail.Party}); err != nil {
			return party, err
		}
	}
	for _, group := range party.Groups {
		if detail, err = a.Meta.Party(ctx, group); err != nil {
			return party, err
		}
		for _, grant := range detail.Grants {
			party.Grants = append(party.Grants, Grant{Grant: grant, Through: group.Name})
		}
	}
	slices.SortStableFunc(party.Grants, func(x, y Grant) int { return cmp.Compare(x.Folder.Name, y.Folder.Name) })
	return party, nil
}
