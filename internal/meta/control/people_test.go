package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/access"
	"vouch/internal/wire"
)

func (g *group) trySteps(steps ...*wire.AccessStep) error {
	g.ids++
	return g.apply(&wire.ControlCommand{Access: &wire.AccessChange{Id: fmt.Appendf(nil, "%016d", g.ids), Steps: steps}}).Refusal
}

func (g *group) steps(steps ...*wire.AccessStep) { require.NoError(g.t, g.trySteps(steps...)) }

func (g *group) addFarmToken(name, farm string, key []byte) {
	token := &wire.FarmToken{Name: name, PublicKey: key, ValidNs: int64(240 * time.Hour), ForgetAfterNs: int64(24 * time.Hour)}
	g.steps(&wire.AccessStep{Verb: wire.AccessStep_ADD_TOKEN, Group: wire.GroupNamed(farm), Token: token})
}

// studio has ana and ben, each with a laptop, in the group crew, which writes to shared.
func studio(t *testing.T) *group {
	g := newGroup(t)
	g.steps(append(access.Each(wire.AccessStep_ADD, wire.Party_USER, "ana", "ben"), access.Each(wire.AccessStep_ADD, wire.Party_GROUP, "crew")...)...)
	g.steps(access.Grouping(wire.AccessStep_JOIN, wire.GroupNamed("crew"), "ana", "ben")...)
	change := &wire.Change{CreateFolders: []string{"shared"}}
	for _, user := range []string{"ana", "ben"} {
		change.AddDevices = append(change.AddDevices, &wire.Device{Name: user + "-laptop", User: user, PublicKey: make([]byte, 32)})
	}
	require.NoError(t, g.change(change).Refusal)
	g.grant("group:crew", wire.Permission_WRITE)
	return g
}

func TestARefusedStepUndoesThoseBeforeIt(t *testing.T) {
	g := studio(t)
	before := g.dump()
	for want, step := range map[string]*wire.AccessStep{
		`"ANA" already exists`:  {Verb: wire.AccessStep_ADD, Party: wire.UserNamed("ANA")},
		"must start with":       {Verb: wire.AccessStep_ADD, Party: wire.UserNamed("a/b")},
		"1 to 254 bytes":        {Verb: wire.AccessStep_ADD},
		"control characters":    {Verb: wire.AccessStep_RENAME, Party: wire.GroupNamed("crew"), Name: "a\x00b"},
		`no group "typo"`:       {Verb: wire.AccessStep_JOIN, Party: wire.UserNamed("ana"), Group: wire.GroupNamed("typo")},
		"is not a user":         {Verb: wire.AccessStep_JOIN, Party: wire.GroupNamed("crew"), Group: wire.GroupNamed("crew")},
		"another user's":        {Verb: wire.AccessStep_ASSIGN, Party: wire.UserNamed("ana"), Name: "ben-laptop"},
		"needs a name":          {Verb: wire.AccessStep_ADD_TOKEN, Group: wire.GroupNamed("crew")},
		"not a usable name":     {Verb: wire.AccessStep_RENAME_FOLDER, Folder: "shared", Name: ".."},
		"unknown step":          {Verb: 99, Party: wire.UserNamed("ana")},
		"deleted for 90 days":   {Verb: wire.AccessStep_FORGET_FOLDER, FolderId: g.access("ana-laptop").Grants[0].Folder.Id},
		`there is no token "x"`: {Verb: wire.AccessStep_REVOKE_TOKEN, Name: "x"},
	} {
		require.ErrorContains(t, g.trySteps(&wire.AccessStep{Verb: wire.AccessStep_DISABLE, Party: wire.UserNamed("ben")}, step), want)
		require.Equal(t, before, g.dump(), want)
	}
}

func TestADisabledUserKeepsNoTokenAndGetsNoDevice(t *testing.T) {
	g := studio(t)
	token := keyOf(thing{})
	invite := func(keep wire.Change_Keep, name, user string) error {
		return g.change(&wire.Change{Keep: keep, AddDevices: []*wire.Device{{Name: name, User: user, TokenKey: token}}}).Refusal
	}
	require.NoError(t, invite(wire.Change_NOBODY, "ana-desk", "ana"))
	g.steps(access.Each(wire.AccessStep_DISABLE, wire.Party_USER, "ana")...)
	require.ErrorContains(t, invite(wire.Change_NOBODY, "ana-tablet", "ana"), "is disabled")
	require.ErrorContains(t, invite(wire.Change_ALL, "ana-laptop", ""), "is disabled")
	g.steps(access.Each(wire.AccessStep_ENABLE, wire.Party_USER, "ana")...)
	require.ErrorContains(t, g.apply(&wire.ControlCommand{Certify: &wire.CertificateRequest{Device: "ana-desk", PresentedKey: token, PublicKey: token}}).Refusal, "revoked")

	require.NoError(t, invite(wire.Change_ALL, "ana-laptop", ""))
	require.Equal(t, "ana", g.access("ana-laptop").Device.User)
	require.Equal(t, wire.Permission_WRITE, g.permission("ana-laptop"))
	require.NoError(t, invite(wire.Change_INVITED, "ana-desk", ""))
	require.Equal(t, wire.Permission_NONE, g.permission("ana-desk"), "a revoked name starts afresh")
}

func TestAGroupsChangeWithholdsOnlyItsFolder(t *testing.T) {
	g := studio(t)
	folder, before := g.access("ana-laptop").Grants[0].Folder.Id, loadState(g).Version
	g.steps(access.Grouping(wire.AccessStep_LEAVE, wire.GroupNamed("crew"), "ben")...)
	news, err := Changes(g, &wire.WatchRequest{AfterVersion: before, Regrants: true})
	require.NoError(t, err)
	require.Empty(t, news.ChangedDevices)
	require.Equal(t, []string{"ben-laptop"}, news.Regrants.Devices)
	require.Equal(t, []uint64{folder}, news.Regrants.Folders)
	require.Len(t, news.Regrants.Circles, 1)
	require.Contains(t, g.access("ana-laptop").Circles, news.Regrants.Circles[0])
}

func TestAColleagueHandsBackWhatWasDecidedAboutAPerson(t *testing.T) {
	for _, verb := range []wire.AccessStep_Verb{wire.AccessStep_LEAVE, wire.AccessStep_DISABLE, wire.AccessStep_DELETE} {
		g := studio(t)
		g.change(&wire.Change{AddDevices: []*wire.Device{device("outsider")}})
		g.grant("outsider", wire.Permission_READ)
		restore := g.backUp()
		g.steps(access.Grouping(verb, wire.GroupNamed("crew"), "ben")...)
		kept := g.keptBy("outsider")
		restore()
		g.apply(&wire.ControlCommand{Reimpose: kept})
		require.Equal(t, wire.Permission_NONE, g.permission("ben-laptop"), verb)
		require.Equal(t, wire.Permission_WRITE, g.permission("ana-laptop"), verb)
		ben, err := Party(g, wire.UserNamed("ben"))
		require.Equal(t, verb == wire.AccessStep_DELETE, err != nil, verb)
		require.Equal(t, verb == wire.AccessStep_DISABLE, ben.GetParty().GetDisabled(), verb)
	}
}

func TestHearsayTakesAPersonOutOfSharedGroupsAndDoesNothingFinal(t *testing.T) {
	for _, verb := range []wire.AccessStep_Verb{wire.AccessStep_LEAVE, wire.AccessStep_DISABLE, wire.AccessStep_DELETE} {
		g := studio(t)
		restore := g.backUp()
		g.steps(access.Grouping(verb, wire.GroupNamed("crew"), "ben")...)
		kept := g.keptBy("ana-laptop")
		restore()
		g.apply(&wire.ControlCommand{Reimpose: &wire.Restrictions{All: kept.All, Keeper: "ana-laptop", Hearsay: true}})
		require.Equal(t, wire.Permission_NONE, g.permission("ben-laptop"), verb)
		g.steps(access.Grouping(wire.AccessStep_JOIN, wire.GroupNamed("crew"), "ben")...)
		require.Equal(t, wire.Permission_WRITE, g.permission("ben-laptop"), verb)
	}
}

func TestALockHoldsForAWriterThroughAGroup(t *testing.T) {
	g := studio(t)
	folder := g.access("ana-laptop").Grants[0].Folder.Id
	g.steps(access.Grouping(wire.AccessStep_LEAVE, wire.GroupNamed("crew"), "ben")...)
	reply, err := DescribeHolders(g, &wire.LockHolders{Holders: []*wire.LockHolder{{Folder: folder, Device: "ana-laptop"}, {Folder: folder, Device: "ben-laptop"}}})
	require.NoError(t, err)
	require.False(t, reply.Holders[0].Barred)
	require.True(t, reply.Holders[1].Barred)
}

func TestNodesThatStayAwayAreForgottenUnlessTheyHoldFiles(t *testing.T) {
	g := studio(t)
	g.addFarmToken("t1", "crew", keyOf(thing{}))
	enrol := func(n int, former string) *Result {
		request := &wire.CertificateRequest{Device: "t1", PresentedKey: keyOf(thing{}), PublicKey: keyOf(thing{number: n}), Host: "rénder 7.example", Former: former}
		return g.apply(&wire.ControlCommand{Certify: request})
	}
	totals := loadState(g).Totals
	gone, seen, holding := enrol(1, "").Enrolled, enrol(2, "").Enrolled, enrol(3, "").Enrolled
	require.True(t, strings.HasPrefix(gone, "r-nder-7-"), gone)
	require.Equal(t, gone, enrol(1, "").Enrolled, "a reply was lost")
	require.ErrorContains(t, enrol(4, gone).Refusal, "with another key")
	require.ErrorContains(t, enrol(4, "cy-laptop").Refusal, "did not enrol")
	g.apply(&wire.ControlCommand{Held: &wire.HeldFiles{Device: holding, Count: 1}})

	g.now = g.now.Add(25 * time.Hour)
	absent, err := AbsentNodes(g, g.now)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{gone, seen}, absent)
	g.apply(&wire.ControlCommand{Sightings: &wire.Sightings{Sightings: []*wire.Sighting{{Device: seen, TimeNs: g.now.UnixNano()}}}})
	g.apply(&wire.ControlCommand{Lapse: &wire.Lapse{Nodes: absent}})
	require.Equal(t, totals.Devices+2, loadState(g).Totals.Devices)
	require.Equal(t, totals.Enrolled+2, loadState(g).Totals.Enrolled)
	for key := range g.dump() {
		require.NotContains(t, key, gone)
	}

	require.NoError(t, g.change(&wire.Change{ClearDevices: []string{gone}}).Refusal)
	require.Equal(t, gone, enrol(5, gone).Enrolled)
	require.Equal(t, wire.Permission_WRITE, g.permission(gone))
	g.now = g.now.Add(240 * time.Hour)
	require.ErrorContains(t, enrol(6, "").Refusal, "expired")
}

func TestADeletedFolderIsKeptFor90Days(t *testing.T) {
	g := studio(t)
	id := g.access("ana-laptop").Grants[0].Folder.Id
	remove := func(name string) { g.steps(&wire.AccessStep{Verb: wire.AccessStep_DELETE_FOLDER, Folder: name}) }
	undelete := func(name string) error {
		return g.trySteps(&wire.AccessStep{Verb: wire.AccessStep_UNDELETE_FOLDER, FolderId: id, Name: name})
	}
	forget := &wire.AccessStep{Verb: wire.AccessStep_FORGET_FOLDER, FolderId: id}
	remove("shared")
	require.NoError(t, g.change(&wire.Change{CreateFolders: []string{"shared"}}).Refusal)
	require.Empty(t, g.access("ana-laptop").Grants)

	g.now = g.now.Add(deletedFor)
	require.Error(t, g.trySteps(forget))
	require.ErrorContains(t, undelete("shared"), "already exists")
	require.NoError(t, undelete("old"))

	remove("old")
	g.now = g.now.Add(deletedFor + time.Second)
	require.Error(t, undelete("old"))
	list, err := DeletedFolders(g, &wire.ListRequest{}, g.now)
	require.NoError(t, err)
	require.True(t, list.Folders[0].Expired)
	g.steps(forget)
}
