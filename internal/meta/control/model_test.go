package control

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

var seeds = flag.Uint64("seeds", 20, "how many random histories of access to try")

// thing is a folder, user, group, device or token. Its number is never used again, though its name is.
type thing struct {
	kind   string
	number int
}

// fact is something that an administrator allows: a thing in a folder, a user or a group, or with no `in`, its being in good standing.
type fact struct{ of, in thing }

type terms struct {
	permission wire.Permission
	until      int64
}

var wholly = terms{wire.Permission_WRITE, math.MaxInt64}

// world is the plain model. A restore brings back a copy, with no more allowed than was last decided.
type world struct {
	names map[thing]string
	facts map[fact]terms
	// restored has what the last restore's backup allowed, until that is decided anew.
	restored map[fact]terms
}

func (w world) all(kind string) []thing {
	things := slices.DeleteFunc(slices.Collect(maps.Keys(w.names)), func(t thing) bool { return t.kind != kind })
	slices.SortFunc(things, func(a, b thing) int { return a.number - b.number })
	return things
}

func (w world) holds(f fact) bool { return w.facts[f].permission != wire.Permission_NONE }

func (w world) permission(who, folder thing, now int64) (widest wire.Permission) {
	if who.kind != "group" && !w.holds(fact{of: who}) {
		return wire.Permission_NONE
	}
	if t := w.facts[fact{who, folder}]; now < t.until {
		widest = t.permission
	}
	for whole := range w.names {
		if (whole.kind == "user" || whole.kind == "group") && w.holds(fact{who, whole}) {
			widest = max(widest, w.permission(whole, folder, now))
		}
	}
	return widest
}

type trial struct {
	census Census
	*group
	world
	random  *rand.Rand
	made    int
	decided map[fact]terms
	deleted []thing
	copied  []*wire.Restriction // As an administrator's directory has them.
	backups []func()
	cached  map[string][]*wire.Grant // As a gateway has them, by device.
	watched uint64
}

func (x *trial) pick(kinds ...string) (thing, bool) {
	if all := x.all(kinds[x.random.IntN(len(kinds))]); len(all) > 0 {
		return all[x.random.IntN(len(all))], true
	}
	return thing{}, false
}

func (x *trial) freeName(kind string) (string, bool) {
	name := fmt.Sprint(kind, x.random.IntN(map[string]int{"folder": 4, "user": 4, "group": 3, "device": 8}[kind]))
	return name, !slices.Contains(slices.Collect(maps.Values(x.names)), name)
}

func (x *trial) make(kind, name string) thing {
	x.made++
	t := thing{kind, x.made}
	x.names[t], x.facts[fact{of: t}] = name, wholly
	return t
}

func keyOf(t thing) []byte { return fmt.Appendf(nil, "%032d", t.number) }

func (x *trial) decide(f fact, t terms) {
	x.facts[f], x.decided[f] = t, t
	delete(x.restored, f)
}

func (x *trial) ref(t thing) *wire.Party {
	if t.kind == "group" {
		return wire.GroupNamed(x.names[t])
	}
	return wire.UserNamed(x.names[t])
}

func (x *trial) must(change *wire.Change) { require.NoError(x.t, x.change(change).Refusal) }

func (x *trial) add() {
	kind := []string{"folder", "user", "group"}[x.random.IntN(3)]
	if name, free := x.freeName(kind); !free {
		return
	} else if t := x.make(kind, name); kind == "folder" {
		x.must(&wire.Change{CreateFolders: []string{name}})
	} else {
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_ADD, Party: x.ref(t)})
	}
}

// addDevice revokes any that has the name.
func (x *trial) addDevice() {
	name, _ := x.freeName("device")
	for _, old := range x.all("device") {
		if x.names[old] == name {
			x.must(&wire.Change{RevokeDevices: []string{name}})
			x.decide(fact{of: old}, terms{})
			delete(x.names, old)
		}
	}
	t := x.make("device", name)
	added := &wire.Device{Name: name, PublicKey: keyOf(t)}
	user, _ := x.pick("user")
	if !x.holds(fact{of: user}) || x.random.IntN(5) == 0 {
		x.must(&wire.Change{AddDevices: []*wire.Device{added}})
	} else if x.facts[fact{t, user}] = wholly; x.random.IntN(3) == 0 {
		x.must(&wire.Change{AddDevices: []*wire.Device{added}})
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_ASSIGN, Party: x.ref(user), Name: name})
	} else {
		added.User = x.names[user]
		x.must(&wire.Change{AddDevices: []*wire.Device{added}})
	}
}

func (x *trial) setGrant() {
	who, found := x.pick("device", "user", "group", "group")
	folder, exists := x.pick("folder")
	if !found || !exists {
		return
	}
	t := terms{wire.Permission(x.random.IntN(3)), math.MaxInt64}
	m := &wire.Membership{Folder: x.names[folder], Device: x.names[who], Permission: t.permission}
	if who.kind != "device" {
		m.Device = who.kind + ":" + m.Device
	}
	if x.random.IntN(3) == 0 {
		t.until = x.now.Add(time.Duration(1+x.random.IntN(40)) * time.Minute).UnixNano()
		m.UntilNs = t.until
	}
	x.must(&wire.Change{Memberships: []*wire.Membership{m}})
	x.decide(fact{who, folder}, t)
}

func (x *trial) joinOrLeave() {
	user, found := x.pick("user")
	if group, exists := x.pick("group"); found && exists {
		step, t := &wire.AccessStep{Verb: wire.AccessStep_JOIN, Party: x.ref(user), Group: x.ref(group)}, wholly
		if x.random.IntN(3) == 0 {
			step.Verb, t = wire.AccessStep_LEAVE, terms{}
		}
		x.steps(step)
		x.decide(fact{user, group}, t)
	}
}

func (x *trial) cutOff(whole thing) {
	x.decide(fact{of: whole}, terms{})
	for _, device := range x.all("device") {
		if x.holds(fact{device, whole}) {
			x.decide(fact{of: device}, terms{})
		}
	}
}

func (x *trial) disableOrEnable() {
	if user, found := x.pick("user"); found && x.random.IntN(3) == 0 {
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_DISABLE, Party: x.ref(user)})
		x.cutOff(user)
	} else if found {
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_ENABLE, Party: x.ref(user)})
		x.decide(fact{of: user}, wholly)
	}
}

func (x *trial) renameOrDelete() {
	t, found := x.pick("folder", "user", "group")
	if !found {
		return
	}
	verbs := [2]wire.AccessStep_Verb{wire.AccessStep_RENAME, wire.AccessStep_DELETE}
	if t.kind == "folder" {
		verbs = [2]wire.AccessStep_Verb{wire.AccessStep_RENAME_FOLDER, wire.AccessStep_DELETE_FOLDER}
	}
	if name, free := x.freeName(t.kind); free {
		x.steps(&wire.AccessStep{Verb: verbs[0], Party: x.ref(t), Folder: x.names[t], Name: name})
		x.names[t] = name
		return
	}
	if x.steps(&wire.AccessStep{Verb: verbs[1], Party: x.ref(t), Folder: x.names[t]}); t.kind == "user" {
		x.cutOff(t)
	}
	for _, token := range x.all("token") {
		if x.holds(fact{token, t}) {
			x.decide(fact{of: token}, terms{})
		}
	}
	x.deleted = append(x.deleted, t)
	delete(x.names, t)
}

func (x *trial) farm() {
	token, exists := x.pick("token")
	switch group, found := x.pick("group"); {
	case found && (!exists || x.random.IntN(5) == 0):
		token = x.make("token", fmt.Sprint("token", x.made))
		x.facts[fact{token, group}] = wholly
		x.addFarmToken(x.names[token], x.names[group], keyOf(token))
	case !exists:
	case x.random.IntN(8) == 0:
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_REVOKE_TOKEN, Name: x.names[token]})
		x.decide(fact{of: token}, terms{})
	case x.random.IntN(7) == 0:
		x.steps(&wire.AccessStep{Verb: wire.AccessStep_REVOKE_NODES, Name: x.names[token]})
		x.cutOff(token)
	default:
		result := x.apply(&wire.ControlCommand{Certify: &wire.CertificateRequest{Device: x.names[token], PresentedKey: keyOf(token), PublicKey: keyOf(thing{number: x.made + 1})}})
		require.Equal(x.t, x.holds(fact{of: token}), result.Refusal == nil, result.Refusal)
		if result.Refusal == nil {
			node := x.make("device", result.Enrolled)
			x.facts[fact{node, token}] = wholly
			for _, group := range x.all("group") {
				x.facts[fact{node, group}] = x.facts[fact{token, group}]
			}
		}
	}
}

func (x *trial) backUpOrRestore() {
	if len(x.backups) > 0 && x.random.IntN(2) == 0 {
		x.backups = x.backups[:max(1, len(x.backups)-x.random.IntN(2))]
		x.backups[len(x.backups)-1]()
		return
	}
	restore, names, facts := x.backUp(), maps.Clone(x.names), maps.Clone(x.facts)
	maps.Copy(facts, x.restored)
	x.backups = append(x.backups, func() {
		log, err := Decisions(x.group, &wire.DecisionsRequest{})
		require.NoError(x.t, err)
		for _, d := range log.All {
			if !slices.ContainsFunc(x.copied, d.Restriction.EqualVT) {
				x.copied = append(x.copied, d.Restriction)
			}
		}
		restore()
		for _, i := range x.random.Perm(len(x.copied)) {
			x.apply(&wire.ControlCommand{Reimpose: &wire.Restrictions{All: x.copied[i : i+1]}})
		}
		x.world, x.watched = world{maps.Clone(names), maps.Clone(facts), map[fact]terms{}}, 0
		maps.DeleteFunc(x.names, func(t thing, _ string) bool { return slices.Contains(x.deleted, t) })
		for f, last := range x.decided {
			x.restored[f] = facts[f]
			x.facts[f] = terms{min(x.facts[f].permission, last.permission), min(x.facts[f].until, last.until)}
		}
	})
}

func (x *trial) read(device string) []*wire.Grant {
	reply, err := Access(x.group, &wire.AccessRequest{Device: device, NowNs: x.now.UnixNano()})
	require.NoError(x.t, err)
	remembered, err := x.census.Access(x.group, &wire.AccessRequest{Device: device, NowNs: x.now.UnixNano()})
	require.True(x.t, err == nil && reply.EqualVT(remembered), "the census is out of date")
	return reply.Grants
}

func byName(grants []*wire.Grant) map[string]wire.Permission {
	folders := map[string]wire.Permission{}
	for _, grant := range grants {
		folders[grant.Folder.Name] = grant.Permission
	}
	return folders
}

// check compares the control group with the model, and so a gateway that reads only what its watch names.
func (x *trial) check(about string) {
	fresh := map[string][]*wire.Grant{}
	for _, device := range x.all("device") {
		want := map[string]wire.Permission{}
		for _, folder := range x.all("folder") {
			if p := x.world.permission(device, folder, x.now.UnixNano()); p != wire.Permission_NONE {
				want[x.names[folder]] = p
			}
		}
		fresh[x.names[device]] = x.read(x.names[device])
		require.Equal(x.t, want, byName(fresh[x.names[device]]), "%s: %s", about, x.names[device])
	}
	x.apply(&wire.ControlCommand{Lapse: &wire.Lapse{}})
	news, err := Changes(x.group, &wire.WatchRequest{AfterVersion: x.watched, Regrants: true})
	require.NoError(x.t, err)
	for name, grants := range fresh {
		if news.EverythingChanged || slices.Contains(news.ChangedDevices, name) {
			continue
		} else if !slices.Contains(news.Regrants.GetDevices(), name) {
			require.Equal(x.t, byName(x.cached[name]), byName(grants), "%s: no gateway heard of %s", about, name)
		}
		for _, had := range x.cached[name] {
			stays := slices.ContainsFunc(grants, func(g *wire.Grant) bool { return g.Folder.Id == had.Folder.Id && g.Permission >= had.Permission })
			require.True(x.t, stays || slices.Contains(news.Regrants.GetFolders(), had.Folder.Id), "%s: %s is not withheld from %s", about, had.Folder.Name, name)
		}
	}
	x.cached, x.watched = fresh, news.Version
}

func TestNobodyEverHasAFolderThatThePlainModelDenies(t *testing.T) {
	for seed := range *seeds {
		x := &trial{group: newGroup(t), world: world{map[thing]string{}, map[fact]terms{}, map[fact]terms{}}, random: rand.New(rand.NewPCG(seed, 0)), decided: map[fact]terms{}}
		actions := []func(){
			x.add, x.add, x.addDevice, x.addDevice, x.setGrant, x.setGrant, x.setGrant, x.setGrant,
			x.joinOrLeave, x.joinOrLeave, x.disableOrEnable, x.renameOrDelete, x.farm, x.backUpOrRestore,
		}
		for step := range 300 {
			actions[x.random.IntN(len(actions))]()
			x.now = x.now.Add(time.Minute)
			x.check(fmt.Sprintf("seed %d, step %d", seed, step))
		}
	}
}
