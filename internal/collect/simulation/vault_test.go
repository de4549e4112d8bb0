//go:build !race

package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/meta/changes"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

// The vault's world has the real keepers, objects and shard. Its block servers are one map, from which garbage goes at once.

const vaultStormSteps = 12_000

// shardCopy is a shard, and what the checker knows of its history. It can be copied, and gone back to.
type shardCopy struct {
	keys   *kv.Memory
	reign  uint64
	index  uint64
	heads  map[uint64]*wire.Revision  // By file.
	had    map[uint64][]wire.BlockKey // Each file's own blocks, retained or not.
	purged map[wire.BlockKey]int      // And in which step.
	// The stored blocks that each file is now made of: its own, or a base and layers.
	sources map[uint64][]wire.BlockKey
}

func (s shardCopy) clone() shardCopy {
	s.keys, s.heads, s.had, s.purged = s.keys.Clone(), maps.Clone(s.heads), maps.Clone(s.had), maps.Clone(s.purged)
	s.sources = maps.Clone(s.sources)
	return s
}

// site is one cluster: a shard and a control group. Each restore adds one, and the old ones run on.
type site struct {
	*vaultWorld
	shardCopy
	owner   uint64
	control *kv.Memory
	decided uint64          // The control group's index.
	logs    [2]*changes.Log // By group.
	rivals  int
	files   []uint64
	stamps  map[wire.BlockKey]uint64 // Of the block servers' copies.
	floors  map[wire.BlockKey]uint64 // The highest that a delete of a cold block has carried.
	deletes map[*lateDelete]bool

	shelvings  []*wire.VaultCommand
	lately     shardCopy // As a keeper's last command left it.
	latelyStep int
}

type vaultWorld struct {
	*scheduler
	sites   []*site
	states  map[[2]uint64]shardCopy // Each that a group has had, by its mark.
	owners  uint64                  // The last to have begun its claim.
	t       *testing.T
	ctx     context.Context
	key     *vault.Key
	vault   *vault.Vault // Reaches the bucket at once, for the checker.
	bucket  *buckettest.Memory
	content map[wire.BlockKey][]byte
	lost    map[wire.BlockKey]bool // By every server.
	away    bool                   // The bucket is an empty mount point.
	days    int

	steered, goesBack, spoils, restores bool

	landed   map[string]int  // The step in which each object did.
	doomed   map[string]bool // Some delete has been sent for it.
	spoilt   map[string]bool
	verified map[string]bool       // It has been read back whole, and was sound.
	died     map[wire.BlockKey]int // The last step in which a block stopped being retained.
	held     map[string][]wire.BlockKey
	wentBack bool
	flickers int
	changed  bool
	seen     struct{ shelved, fenced, deleted, purges, erased, recalled, spoilt, points, restores, gaps, shed, returned, patched, offs int }
}

func (w *vaultWorld) last() *site { return w.sites[len(w.sites)-1] }

func (w *vaultWorld) must(err error) { require.NoError(w.t, err) }

func (w *vaultWorld) breaks(format string, args ...any) {
	w.t.Fatalf("%s at step %d: %s", broken, w.step, fmt.Sprintf(format, args...))
}

// time runs ten times as fast as the scheduler's.
func (w *vaultWorld) time() int64 {
	return w.now().Add(time.Duration(w.step)*9*stepTime + time.Duration(w.days)*24*time.Hour).UnixNano()
}

func (w *site) apply(command *wire.ShardCommand) *folder.Result {
	command = command.CloneVT()
	command.Format, command.TimeNs, command.RunningNs, command.Reign = formats.Shard, w.time(), w.time(), w.reign
	w.index, w.changed = w.index+1, true
	if command.Usage != nil || command.Purge != nil {
		defer w.noteDeaths(w.retained())
	}
	for tx := (&changes.Tx{Tx: w.keys}); ; {
		history.Note(tx, w.reign, w.index)
		result, err := folder.Apply(tx, command)
		if err != nil {
			w.breaks("%v", err)
		} else if !result.More {
			w.logs[shardID].Add(w.index, tx)
			w.logs[shardID].Forget(result.State.Vault.GetPoint().GetIndex())
			return result
		}
	}
}

func (w *site) query(q *wire.VaultQuery) *wire.VaultPage {
	page, err := folder.QueryVault(w.keys, q)
	if err != nil {
		w.breaks("%v", err)
	}
	page.NowNs = w.time()
	return page
}

func (w *site) state() *wire.VaultState { return w.query(&wire.VaultQuery{}).State }

func (w *site) locate(key wire.BlockKey) *wire.VaultPage {
	return w.query(&wire.VaultQuery{Kind: wire.VaultQuery_LOCATE, Keys: key.Append(nil)})
}

func (w *site) retained() []wire.BlockKey {
	page, err := folder.Retained(w.keys, wire.BlockKey{})
	w.must(err)
	return wire.SplitKeys(page.Keys)
}

func (w *site) QueryVault(_ context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	q = q.CloneVT()
	w.beforeQuery(q)
	return call(w.scheduler, func() (*wire.VaultPage, error) { return w.query(q), nil })
}

// ChangeVault sometimes delivers a second copy, much later, as a client that retries does.
func (w *site) ChangeVault(_ context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	command = command.CloneVT()
	w.beforeCommand(command)
	serve := func() *wire.VaultState {
		state := w.apply(&wire.ShardCommand{Vault: command}).State.Vault
		if w.seen.shelved += len(command.Shelve); w.goesBack && w.steered {
			w.lately, w.latelyStep = w.clone(), w.step
		}
		return state
	}
	if w.stormy && w.oneIn(8) {
		w.spawn("network", func() {
			w.sleep(1500)
			serve()
		})
	}
	return call(w.scheduler, func() (*wire.VaultState, error) { return serve(), nil })
}

func (w *site) GetBlock(_ context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error) {
	key := wire.BlockKey{Folder: folder, Hash: hash}
	block, err := call(w.scheduler, func() (blockclient.Block, error) {
		if _, stored := w.stamps[key]; !stored {
			return blockclient.Block{}, errShed
		} else if w.lost[key] || !w.locate(key).Retained && w.oneIn(2) {
			return blockclient.Block{}, blockclient.ErrNotFound
		}
		return blockclient.Block{Hash: hash, Data: w.content[key]}, nil
	})
	if !errors.Is(err, errShed) {
		return block, err
	}
	recalled, err := w.config().Recall(w.ctx, &wire.RecallRequest{Key: key.Append(nil), Purpose: wire.RecallRequest_PASS}, w.store)
	if errors.Is(err, keeper.ErrNoCopy) {
		err = blockclient.ErrNotFound
	}
	return blockclient.Block{Hash: hash, Data: recalled.Data}, err
}

// bucketNetwork reaches the bucket.
type bucketNetwork struct{ *vaultWorld }

var errAway = errors.New("the mount point is read-only")

func (n bucketNetwork) Put(_ context.Context, name string, data []byte) error {
	data = slices.Clone(data)
	n.last().beforePut(name)
	_, err := call(n.scheduler, func() (any, error) {
		if n.away {
			return nil, errAway
		} else if _, used := n.landed[name]; used && !strings.HasPrefix(name, "horizons/") {
			n.breaks("the name %s is used twice", name)
		}
		n.landed[name], n.changed = n.step, true
		if n.must(n.bucket.Put(n.ctx, name, data)); !strings.HasPrefix(name, "blocks/") {
			return nil, nil
		}
		n.must(n.vault.Read(n.ctx, shardID, wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")), uint32(len(data)), func(key wire.BlockKey, _ []byte) {
			n.held[name] = append(n.held[name], key)
		}))
		return nil, nil
	})
	return err
}

func (n bucketNetwork) shown() bucket.Bucket {
	if n.away {
		return buckettest.NewMemory()
	}
	return n.bucket
}

func (n bucketNetwork) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	if n.stormy && n.current.owner == "reader" && n.oneIn(2) { // Long enough for its block to move.
		n.last().beforeRead(name)
		n.sleep(3000)
	}
	return call(n.scheduler, func() ([]byte, error) {
		if id, size := wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")), len(n.bucket.Bytes(name)); id != nil && !n.away && offset == 0 && length > int64(size) {
			n.verified[name] = n.verified[name] || n.vault.Read(n.ctx, shardID, id, uint32(size), func(wire.BlockKey, []byte) {}) == nil
		}
		return n.shown().Get(n.ctx, name, offset, length)
	})
}

func (n bucketNetwork) List(_ context.Context, dir, after string, limit int) ([]bucket.Object, error) {
	return call(n.scheduler, func() ([]bucket.Object, error) { return n.shown().List(n.ctx, dir, after, limit) })
}

func (n bucketNetwork) Delete(_ context.Context, name string) error {
	n.doomed[name], n.changed = true, true
	_, err := call(n.scheduler, func() (any, error) {
		if n.away {
			return nil, errAway
		}
		n.seen.deleted++
		return nil, n.bucket.Delete(n.ctx, name)
	})
	return err
}

func (w *site) config() keeper.Config {
	v, err := vault.Open(w.key)
	w.must(err)
	v.Bucket = bucketNetwork{w.vaultWorld}
	return keeper.Config{Vault: v, Owner: func() vault.Owner { return vault.Owner{Restore: w.owner} }, Shards: w, Blocks: w, Page: uint32(2 + w.random.IntN(16)), PageBytes: 600 << w.random.IntN(6)}
}

// keep runs a keeper. All but the first only think now and then that the shard is theirs.
func (w *site) keep(n int) {
	w.spawn(fmt.Sprint("keeper", w.owner, n), func() {
		for k := (&keeper.Keeper{Config: w.config(), Shard: shardID}); n == 0 && w.owns() || w.stormy; {
			more, err := k.Step(w.ctx)
			if errors.Is(err, keeper.ErrFenced) {
				w.seen.fenced++
			}
			if n > 0 && w.oneIn(3) {
				w.sleep(3000)
			} else if !more {
				w.sleep(20)
			}
		}
	})
}

// save writes a file. Familiar blocks keep being dropped and saved again. A file's own go only with it.
func (w *site) save(file uint64) {
	id := wire.FolderID(shardID, uint32(1+file%2))
	op := &wire.Op{Id: binary.BigEndian.AppendUint64(make([]byte, 8), w.random.Uint64()), File: file, Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)}}
	if head := w.heads[file]; head != nil {
		op.Verb, op.Parent = wire.Op_WRITE, head.Id
	}
	own, data := w.oneIn(2), fmt.Append(nil, "familiar ", w.random.IntN(6))
	if own {
		data = fmt.Append(nil, "own ", w.random.Uint64())
	}
	key := wire.BlockKey{Folder: id, Hash: wire.Sum(data)}
	if w.content[key], op.Content = data, (&wire.Content{Size: uint64(len(data)), Hashes: key.Hash[:]}); own {
		w.had[file] = append(slices.Clip(w.had[file]), key)
	}
	delete(w.lost, key)
	commit, sources := &wire.ShardCommit{Folder: id, Device: "editor", Ops: []*wire.Op{op}, Epoch: 1 << 62}, append(w.beneath(file), key)
	w.describe(commit, sources)
	for _, commit := range w.apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Commits {
		w.heads[file], w.sources[file] = commit.Revisions[0], sources
	}
	w.afterSave(key)
}

func (w *site) dropHistory(i int) {
	w.apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: wire.FolderID(shardID, uint32(1+i%2)), DropThrough: 1 << 60}})
}

func (w *site) purgeOne(i int) {
	file := w.files[i]
	w.files[i] = w.random.Uint64() | 16
	w.apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: wire.FolderID(shardID, uint32(1+file%2)), Purge: &wire.Purge{File: file}}})
	for _, key := range w.had[file] {
		w.purged[key] = w.step
	}
	delete(w.heads, file)
	delete(w.sources, file)
	w.seen.purges++
}

// recall reads a block as if the servers had lost it. Meanwhile a purge may come, and a collection that finds no copy to erase.
func (w *site) recall(key wire.BlockKey) {
	if key.Folder == 0 {
		return
	}
	usage := func() *wire.Usage {
		reply, err := folder.Usage(w.keys, &wire.UsageRequest{Folders: []uint64{key.Folder}})
		w.must(err)
		return reply.Folders[0].Usage
	}
	reign, before, purgesAtStore, flickers, wasAway := w.reign, w.locate(key), uint64(0), w.flickers, w.away
	block, err := w.config().Recall(w.ctx, &wire.RecallRequest{Key: key.Append(nil), Purpose: wire.RecallRequest_Purpose(w.random.IntN(2))}, func(block pack.Block) {
		if w.stormy && w.oneIn(3) {
			w.sleep(1500)
		}
		w.store(block)
		if _, purged := w.purged[key]; purged {
			purgesAtStore = usage().Purges
		}
	})
	now := w.locate(key)
	switch {
	case err == nil && string(block.Data) != string(w.content[key]):
		w.breaks("a recall gave the wrong bytes")
	case reign != w.reign || !w.owns():
	case err == nil && purgesAtStore != 0 && usage().Purges == purgesAtStore:
		w.breaks("a recall has put a purged block back on a server, and no collection is due")
	case err == nil:
		w.seen.recalled++
	case errors.Is(err, keeper.ErrNoCopy) && w.content[key][0] == 'o' && len(before.Objects) > 0 && now.Retained && len(w.spoilt) == 0 && !w.wentBack && !wasAway && flickers == w.flickers:
		w.breaks("a block that the vault has was taken for lost")
	}
}

func (w *vaultWorld) objects() []bucket.Object {
	listed, err := w.vault.Objects(w.ctx, shardID, "", 1<<20)
	w.must(err)
	return listed
}

func (w *vaultWorld) spoil() {
	listed, err := w.bucket.List(w.ctx, []string{"blocks", "blocks", "meta", "points"}[w.random.IntN(4)], "", 1<<20)
	if w.must(err); len(listed) == 0 {
		return
	}
	pick := func() string { return listed[len(listed)-1-w.random.IntN(len(listed))/(1+w.random.IntN(4))].Name }
	name := pick()
	w.spoilt[name] = true
	w.seen.spoilt++
	switch raw := w.bucket.Bytes(name); w.random.IntN(4) {
	case 0:
		w.must(w.bucket.Delete(w.ctx, name))
	case 1:
		w.must(w.bucket.Put(w.ctx, name, raw[:len(raw)/2]))
	case 2:
		w.must(w.bucket.Put(w.ctx, name, w.bucket.Bytes(pick())))
	default:
		w.must(w.bucket.Put(w.ctx, name, append(raw, 1)[1:]))
	}
}

// checkSafety counts a delete as done once it is sent. A shard that has gone back may name what was deleted since.
func (w *vaultWorld) checkSafety() {
	if !w.changed {
		return
	}
	w.changed = false
	w.last().checkOwn()
}

func (w *site) checkOwn() {
	if !w.owns() {
		return
	}
	retained := w.retained()
	w.checkSources(retained)
	for _, key := range retained {
		at := w.locate(key)
		w.checkCopies(key, at)
		for _, o := range at.Objects {
			name := vault.ObjectName(shardID, o.Id)
			if _, landed := w.landed[name]; !landed || w.doomed[name] && !w.wentBack {
				w.breaks("retained block %s is located in %s, which is not there or is being deleted", key, name)
			}
		}
	}
	if len(w.purged) > 0 && w.state().Erased() && !w.wentBack {
		w.checkErased(true)
	}
}

// checkErased may excuse a stray that landed after the purge, which only the next audit can find.
func (w *site) checkErased(butStrays bool) {
	w.seen.erased++
	rows := w.query(&wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS}).Objects
	for _, found := range w.objects() {
		id := wire.ParseObjectID(found.Name)
		name, stray := vault.ObjectName(shardID, id), !slices.ContainsFunc(rows, func(o *wire.VaultObject) bool { return o.Id.EqualVT(id) })
		for _, key := range w.held[name] {
			if step, purged := w.purged[key]; purged && (!butStrays || !stray || w.landed[name] < step) {
				w.breaks("the vault is said to be rid of purged files, and %s has one", name)
			}
		}
	}
}

func (w *vaultWorld) storm() {
	w.stormy, w.mildness = true, []int{0, 3, 10}[w.random.IntN(3)]
	forgetful := 20 * w.random.IntN(2)
	w.sites[0].begin()
	earlier, earlierStep := w.sites[0].clone(), 0
	for ; w.step < vaultStormSteps; w.tick(w.checkSafety) {
		s := w.sites[w.random.IntN(len(w.sites))]
		switch s.live(); {
		case w.oneIn(4000):
			w.days += 4
		case w.away && w.oneIn(100), w.oneIn(5000):
			w.away, w.flickers = !w.away, w.flickers+1
		case w.oneIn(150):
			w.checkSomePoint()
		case w.spoils && w.oneIn(800):
			w.spoil()
		case w.restores && w.oneIn(2500):
			w.spawn("administrator", w.restore)
		case w.goesBack && w.oneIn(100*(1+forgetful)):
			earlier, earlierStep = s.clone(), w.step
		case w.goesBack && w.oneIn(500*(1+forgetful/4)):
			s.goBack(earlier.clone(), earlierStep)
			for range w.random.IntN(8) {
				s.save(s.files[0])
			}
		}
	}
	w.stormy, w.away = false, false
	clear(w.lost) // Devices supply them.
	for name := range w.spoilt {
		for _, s := range w.sites {
			s.supply(w.held[name]...)
		}
	}
}

func (w *site) begin() {
	w.rivals, w.files = w.random.IntN(3), slices.Sorted(maps.Keys(w.heads))
	for len(w.files) < 6 {
		w.files = append(w.files, w.random.Uint64()|16)
	}
	for n := range 1 + w.rivals {
		w.keep(n)
	}
	w.spawn("collector", w.shed)
}

func (w *site) some() (key wire.BlockKey) {
	if retained := w.retained(); len(retained) > 0 {
		key = retained[w.random.IntN(len(retained))]
	}
	return key
}

// live is one step of a cluster's life.
func (w *site) live() {
	switch i := w.random.IntN(len(w.files)); {
	case w.oneIn(60):
		w.save(w.files[i])
	case w.oneIn(200):
		w.decide()
	case w.oneIn(400):
		w.dropHistory(i)
	case w.oneIn(1500):
		w.purgeOne(i)
	case w.oneIn(1000):
		w.spawn("reader", w.tryOff)
	case w.oneIn(100):
		key := w.some()
		w.spawn("reader", func() { w.recall(key) })
	case w.oneIn(2000):
		w.lost[w.some()] = true
	case w.oneIn(1300):
		w.kill(func(owner string) bool { return owner == fmt.Sprint("keeper", w.owner, i%(1+w.rivals)) })
		w.keep(i % (1 + w.rivals))
	case w.oneIn(3000):
		w.reopen()
	case w.oneIn(250):
		w.dropPoints()
	case w.oneIn(1200):
		w.setLocalFor([]time.Duration{0, time.Second, time.Minute}[w.random.IntN(3)])
	case w.oneIn(2000) && w.state().GetColdObjects() > 0:
		w.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Attach: new("")}})
	}
}

func (w *vaultWorld) await(what string, done func() bool) {
	for limit := w.step + 10*calmSteps; !done(); w.tick(w.checkSafety) {
		if w.step > limit {
			w.breaks("%s: %v", what, w.last().state())
		}
	}
}

// calm ends with the vault holding every retained block, and little else.
func (w *site) calm() {
	ask := &wire.VaultCommand{Vault: w.vault.ID(), Audit: &wire.VaultAudit{ReadAll: len(w.spoilt) > 0}}
	audit := w.apply(&wire.ShardCommand{Vault: ask}).State.Vault.NextAudit.Number
	w.setLocalFor(time.Duration(w.random.IntN(2)) * time.Second)
	w.await("the keeper never finishes", func() bool {
		page := w.query(&wire.VaultQuery{})
		s := page.State
		if w.step%100 == 0 && (s.Deleted < s.Retired || s.Points.GetDropNs() < s.Points.GetNewestNs()) {
			w.dropPoints()
		}
		return s.Points.GetDroppedNs() == s.Points.GetNewestNs() && page.Lag() == 0 && s.Audits >= audit && s.Erased() && s.ToEmpty+s.Damaged+s.Unread+s.QueuedBytes+s.RetiredBytes == 0 &&
			(s.LocalFor() == 0 && s.ColdBytes == 0 || s.LocalFor() != 0 && s.ColdBytes == s.Bytes)
	})
	live := uint64(0)
	for _, key := range w.retained() {
		at := w.locate(key)
		if len(at.Objects) == 0 {
			w.breaks("retained block %s never reaches the vault", key)
		} else if _, _, err := w.vault.Block(w.ctx, at.Objects[0].Id, key, at.Offset, at.Length); err != nil {
			w.breaks("retained block %s cannot be read: %v", key, err)
		}
		live += uint64(at.Length)
	}
	w.checkErased(false)
	w.checkLastPoint()
	var stored, records uint64
	for _, found := range w.objects() {
		stored += uint64(found.Size)
	}
	for _, o := range w.query(&wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS}).Objects {
		records += uint64(o.RecordBytes)
	}
	if s := w.state(); stored != s.Bytes || uint64(len(w.objects())) != s.Objects || records > 2*live {
		w.breaks("the vault has %d bytes, %d of them live, and the shard says %v", stored, live, s)
	}
}

func simulateVault(t *testing.T, seed uint64) {
	w := &vaultWorld{
		scheduler: newScheduler(seed), t: t, ctx: t.Context(), key: vault.NewKey(bucket.Address{Place: "/"}), bucket: buckettest.NewMemory(),
		states:  map[[2]uint64]shardCopy{},
		content: map[wire.BlockKey][]byte{}, lost: map[wire.BlockKey]bool{}, held: map[string][]wire.BlockKey{},
		landed: map[string]int{}, doomed: map[string]bool{}, spoilt: map[string]bool{}, verified: map[string]bool{}, died: map[wire.BlockKey]int{},
	}
	defer w.kill(func(string) bool { return true }) // A cleanup would keep each world until the last seed has ended.
	first := w.newSite(0, shardCopy{keys: kv.NewMemory(), heads: map[uint64]*wire.Revision{}, had: map[uint64][]wire.BlockKey{}, purged: map[wire.BlockKey]int{}, sources: map[uint64][]wire.BlockKey{}}, kv.NewMemory())
	w.sites, w.vault = []*site{first}, first.config().Vault
	w.vault.Bucket = w.bucket
	w.must(w.vault.Claim(w.ctx, vault.Owner{}))
	for file := range uint64(w.random.IntN(6)) { // From before the vault.
		first.save(10 + file)
	}
	first.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Vault: w.vault.ID(), Attach: &w.vault.Place}})
	first.setLocalFor(time.Duration(w.random.IntN(2)) * time.Second)
	w.goesBack, w.spoils, w.restores, w.steered = seed%4 == 1, seed%4 == 2, seed%4 == 3, seed%8 >= 4
	w.storm()
	w.await("late requests go on", func() bool {
		return w.step > vaultStormSteps+5000 && !slices.ContainsFunc(w.actors, func(a *actor) bool { return a.owner == "administrator" || a.owner == "reader" })
	})
	if !w.last().owns() {
		w.spawn("administrator", w.restore)
		w.await("no restore succeeds", func() bool { return w.last().owns() })
	}
	w.last().calm()
	require.Positive(t, w.seen.shelved)
	t.Logf("%d steps: %+v", w.step, w.seen)
}

func TestTheVaultKeepsEveryRetainedBlockAndNoPurgedOne(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulateVault(t, seed)
		})
	}
}
