package control

import (
	"bytes"
	"cmp"
	"fmt"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// sweptProofs is how many expired proofs each new one removes.
	sweptProofs = 8
	maxRoster   = 1000
)

func loadSignIn(r kv.Reader) *wire.SignIn {
	return cmp.Or(kv.Load[wire.SignIn](r, kv.Table(signInTag)), &wire.SignIn{})
}

// SignIn returns the settings, secrets included. What the sealing key is derived from changes whenever an administrator loses the cluster.
func SignIn(r kv.Reader, _ *wire.Empty) (_ *wire.SignIn, err error) {
	defer kv.Catch(&err)
	settings, clusterMap := loadSignIn(r), loadMap(r)
	if settings.Provider != nil {
		settings.SealKey = fmt.Append(bytes.Clone(settings.SealKey), clusterMap.GetRestore().GetNumber(), len(clusterMap.GetTrust().GetAdmins())-len(clusterMap.GetTrust().Serving()))
	}
	return settings, nil
}

func (m *machine) changeSignIn(change *wire.SignInChange) error {
	switch {
	case len(change.Id) != wire.IDSize:
		return rpc.Errorf(rpc.Invalid, "a change needs an id of %d bytes", wire.IDSize)
	case change.Entrance != nil:
		return m.enter(change.Id, change.Entrance)
	case change.ScimMaker != nil && m.command.Format >= formats.Leavers:
		m.noteSCIMMaker(change.ScimMaker)
		return nil
	}
	done, settings, action := kv.Table(replyTag).Raw(change.Id), loadSignIn(m.tx), "end SCIM"
	switch set := change.SetProvider; {
	case kv.Get(m.tx, done) != nil, change.Repeat != nil && change.Repeat.DecidedNs <= settings.DecidedNs:
		return nil
	case change.Repeat != nil:
		settings, action = change.Repeat, repeatedSignIn
	case set.GetProvider() != nil:
		settings.Provider, settings.SealKey = set.Provider, set.SealKey
		action = fmt.Sprintf("sign people in at %q as the client %q, with the console for %q and its viewing for %q", set.Provider.Issuer, set.Provider.ClientId,
			loadParty(m.tx, granteeOf(wire.Party_GROUP, set.Provider.Administrators)).GetName(), loadParty(m.tx, granteeOf(wire.Party_GROUP, set.Provider.Viewers)).GetName())
	case set != nil:
		settings.Provider, settings.SealKey, action = nil, nil, "end sign-in"
	case change.SetScim == nil:
		return rpc.Errorf(rpc.Invalid, "unknown change of sign-in")
	default:
		if settings.ScimTokenSum = change.SetScim.ScimTokenSum; len(settings.ScimTokenSum) > 0 {
			action = replacedSCIMToken
		}
		if m.command.Format >= formats.Leavers {
			settings.ScimBy, settings.ScimNs = m.command.Actor, m.command.TimeNs
		}
	}
	m.tx.Set(done, []byte{byte(m.command.Format)})
	if change.Repeat == nil {
		settings.DecidedNs = max(settings.DecidedNs+1, m.command.TimeNs)
	}
	if m.command.Format >= formats.PublicSubjects {
		m.carryAccounts(settings.Provider)
	}
	kv.Save(m.tx, kv.Table(signInTag), settings)
	m.log(&wire.Decision{SignIn: settings}) // Or a restore would bring back a token that had been replaced.
	m.record(m.command.Actor, []string{action}, nil)
	if change.Repeat != nil && m.command.Format >= formats.Leavers { // Its token's maker may have been removed since.
		m.endLeaversTokens()
	}
	return nil
}

func accountKey(user *wire.Party) kv.Key { return kv.Table(accountTag).Number(user.Id) }

func subjectKey(account *wire.Account) kv.Key {
	sum := wire.Sum(fmt.Appendf(nil, "%q%q%q", account.Issuer, account.ClientId, account.Subject))
	return kv.Table(subjectTag).Raw(sum[:])
}

// UserOf returns the user who has an account, even a disabled one.
func UserOf(r kv.Reader, account *wire.Account) (_ *wire.Party, err error) {
	defer kv.Catch(&err)
	if who := kv.Get(r, subjectKey(account)); who != nil {
		return loadParty(r, string(who)), nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "no user has that account")
}

func (m *machine) dropAccount(user *wire.Party) {
	if account := kv.Load[wire.Account](m.tx, accountKey(user)); account != nil {
		m.tx.Delete(subjectKey(account))
		m.tx.Delete(accountKey(user))
	}
}

// dropAccountBefore repeats what a lost enabling did to a user who is enabled. One who is not needs the account, to be kept out by it.
func (m *machine) dropAccountBefore(user *wire.Party, enabledNs int64) {
	if !user.Disabled && kv.Load[wire.Account](m.tx, accountKey(user)).GetSinceNs() < enabledNs {
		m.dropAccount(user)
	}
}

func (m *machine) setAccount(user *wire.Party, account *wire.Account) {
	m.dropAccount(user)
	m.tx.Set(subjectKey(account), []byte(grantee(user)))
	kv.Save(m.tx, accountKey(user), account)
}

// carryAccounts keeps each account its user's under a new client id.
func (m *machine) carryAccounts(to *wire.Provider) {
	var users []*wire.Party
	kv.Scan(m.tx, kv.Table(accountTag), kv.Table(accountTag).End(), func(key, value []byte) bool {
		if account := kv.Decode[wire.Account](key, value); account.Issuer == to.GetIssuer() && account.ClientId != to.GetClientId() {
			users = append(users, &wire.Party{Id: kv.LastNumber(key)})
		}
		return true
	})
	for _, user := range users {
		account := kv.Load[wire.Account](m.tx, accountKey(user))
		if account.ClientId, account.Carried = to.ClientId, true; kv.Get(m.tx, subjectKey(account)) == nil {
			m.setAccount(user, account)
		}
	}
}

// enter takes each proof once, whichever front it comes through. The group's own clock ends proofs, so that none is forgotten while it is good.
func (m *machine) enter(id []byte, entrance *wire.Entrance) error {
	proof := kv.Table(proofTag).Number(uint64(entrance.ExpiryNs)).Raw([]byte(entrance.Proof))
	user, err := findParty(m.tx, &wire.Party{Id: entrance.User.GetId(), Name: entrance.User.GetName()})
	switch usedBy := kv.Get(m.tx, proof); {
	case bytes.Equal(usedBy, id):
		return nil
	case usedBy != nil:
		return rpc.Errorf(rpc.Invalid, "this is a replay of a sign-in that has been used")
	case entrance.ExpiryNs <= m.command.TimeNs:
		return rpc.Errorf(rpc.Invalid, "the sign-in has expired")
	case err != nil:
		return err
	case user.Disabled:
		return rpc.Errorf(rpc.Invalid, "the %s is disabled", spell(user))
	case entrance.Account.GetSubject() == "":
		return rpc.Errorf(rpc.Invalid, "the provider named no subject")
	}
	switch known, given := kv.Load[wire.Account](m.tx, accountKey(user)), entrance.Account.CloneVT(); {
	case given.SinceNs != 0 && given.SinceNs != known.GetSinceNs():
		return rpc.Errorf(rpc.Invalid, "the %s has been disabled since signing in", spell(user))
	case known.GetCarried() && bytes.Equal(subjectKey(known), subjectKey(given)):
		known.Carried = false
		m.setAccount(user, known)
	case known.GetIssuer() != given.Issuer || known.GetClientId() != given.ClientId, known.GetCarried() && entrance.ReplacesCarried:
		if kv.Get(m.tx, subjectKey(given)) != nil {
			return rpc.Errorf(rpc.Invalid, "the account has just become another user's: sign in again")
		}
		given.SinceNs = m.command.TimeNs
		m.setAccount(user, given)
	case known.GetSubject() != given.Subject:
		return rpc.Errorf(rpc.Invalid, "the name of the %s was another account's at the provider: to give it to this one, disable the user and enable them again", spell(user))
	}
	m.tx.Set(proof, id)
	m.sweepProofs()
	if entrance.Purpose != "" {
		m.record(m.command.Actor, []string{fmt.Sprintf("sign in %s %s", spell(user), entrance.Purpose)}, nil)
	}
	return nil
}

func (m *machine) sweepProofs() {
	var expired [][]byte
	kv.Scan(m.tx, kv.Table(proofTag), kv.Table(proofTag).Number(uint64(m.command.TimeNs)), func(key, _ []byte) bool {
		expired = append(expired, bytes.Clone(key))
		return len(expired) < sweptProofs
	})
	for _, key := range expired {
		m.tx.Delete(key)
	}
}

// Visitor says how a user stands.
func Visitor(r kv.Reader, ref *wire.Party) (_ *wire.Visitor, err error) {
	defer kv.Catch(&err)
	user, err := findParty(r, ref)
	if err != nil {
		return nil, err
	} else if user.Disabled {
		return &wire.Visitor{User: user}, nil
	}
	visitor := &wire.Visitor{User: user, Account: kv.Load[wire.Account](r, accountKey(user))}
	switch provider := loadSignIn(r).Provider; {
	case provider == nil, visitor.Account.GetIssuer() != provider.Issuer:
	case linked(r, grantee(user), granteeOf(wire.Party_GROUP, provider.Administrators)):
		visitor.Role = wire.Visitor_ADMINISTRATOR
	case linked(r, grantee(user), granteeOf(wire.Party_GROUP, provider.Viewers)):
		visitor.Role = wire.Visitor_VIEWER
	}
	return visitor, nil
}

func externalKey(kind wire.Party_Kind, externalID string) kv.Key {
	sum := wire.Sum(fmt.Append(nil, int(kind), " ", externalID))
	return kv.Table(externalTag).Raw(sum[:wire.IDSize])
}

// indexExternal runs before a party's external id changes.
func (m *machine) indexExternal(party *wire.Party, next string) {
	if party.ExternalId != "" {
		m.tx.Delete(externalKey(party.Kind, party.ExternalId).Number(party.Id))
	}
	if next != "" {
		m.tx.Set(externalKey(party.Kind, next).Number(party.Id), []byte(grantee(party)))
	}
}

// Roster counts users or groups, and lists some in the order of their names.
func Roster(r kv.Reader, request *wire.RosterRequest) (_ *wire.Roster, err error) {
	defer kv.Catch(&err)
	roster, prefix := &wire.Roster{}, partyNameKey(&wire.Party{Kind: request.Kind})
	if request.ExternalId != "" {
		prefix = externalKey(request.Kind, request.ExternalId)
	}
	kv.Scan(r, prefix, prefix.End(), func(_, who []byte) bool {
		if roster.Total++; roster.Total > request.Skip && len(roster.Parties) < int(min(request.Count, maxRoster)) {
			roster.Parties = append(roster.Parties, loadParty(r, string(who)))
		}
		return true
	})
	return roster, nil
}
