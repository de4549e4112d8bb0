//go:build !race

package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type defence struct{ name, file, code, without string }

func TestRemovingADefenceBreaksAPromise(t *testing.T) {
	removeEach(t, "NeverTakes", 4, 400, []defence{
		{"a delete obeys the stamp", "blocks/pack/store.go", "case e.stamp < floors[i] && ", "case "},
		{"garbage is found after the floor is raised", "collect/collect.go", "garbage, err = unneeded(ctx, shard, garbage)", ""},
		{"a late delete carries its own floor", "collect/collect.go", "request := &wire.DeleteBlocksRequest{Floor: raised.epoch,",
			"raised.epoch, _ = r.Meta.Epoch(ctx, shard)\nrequest := &wire.DeleteBlocksRequest{Floor: raised.epoch,"},
		{"a commit carries the epoch of its stamps", "collect/simulation/devices_test.go", "commit.Epoch, commit.Unstamped = epoch, nil", "commit.Epoch, commit.Unstamped = 1<<62, nil"},
		{"a stamp survives a restart", "blocks/pack/open.go", "records = append(records, record{header: h, replayed: true, unread: unread})",
			"h.stamp = 0\nrecords = append(records, record{header: h, replayed: true, unread: unread})"},
		{"a put waits for its fsync", "blocks/pack/lane.go", "err = w.file.Sync()", ""},
		{"a copy takes on its source's stamp", "blocks/repair/settle.go", "append(request.Stamps, b.Stamp)", "append(request.Stamps, 0)"},
		{"a copy stamped since is not handed over", "blocks/repair/settle.go", "append(floors, b.Stamp+1)", "append(floors, 1<<62)"},
		{"a copy is handed over under one map", "blocks/repair/settle.go", "if agreed && len(b.good)", "if _ = agreed; len(b.good)"},
		{"an old or empty disk is noticed", "blocks/repair/peers.go", "if !reply.Intact {", "if false {"},
	})
}

func TestRemovingADefenceOfColdBlocksBreaksAPromise(t *testing.T) {
	removeEach(t, "TheVaultKeeps", 20, 1000, []defence{
		{"a block takes its coldness with it", "meta/catalog/apply.go", "cold = cold || c.holder(blocks[i]).GetCold()", ""},
		{"what is cold at once is read back", "vault/keeper/upload.go", "err == nil && page.Cold", "false"},
		{"an object is read whole before it is cold", "vault/keeper/cold.go", "page.Objects, func(*wire.VaultObject) bool { return true })", "page.Objects, func(*wire.VaultObject) bool { return page.State.LocalFor() == 0 })"},
		{"blocks come back with a stamp", "vault/keeper/cold.go", "opened[i], page.Epoch)", "opened[i], 0)"},
		{"nothing is shed while blocks come back", "wire/vault.go", "p.GetState().LocalFor() == 0", "p == nil"},
		{"the only copy is not given up", "meta/catalog/apply.go", "s.GetColdObjects() == 0 || ", "true || "},
		{"a restored shard's objects are cold", "meta/catalog/points.go", "o.Cold = o.LiveBytes > 0", ""},
	})
	removeEach(t, "BlocksLeave", 12, 600, []defence{
		{"a cold block is found after the floor is raised", "collect/cold.go", "Floor: raised.epoch,", "Floor: raised.epoch + 1<<40,"},
	})
}

func TestRemovingADefenceOfTheVaultBreaksAPromise(t *testing.T) {
	removeEach(t, "TheVaultKeeps", 20, 1000, []defence{
		{"a command counts only in its term", "meta/catalog/apply.go", "case !command.Term.EqualVT(s.Term) || ", "case "},
		{"a record that is dead at once is erased too", "meta/catalog/apply.go", "o.DeadFolders = with(o.DeadFolders, key.Folder)", ""},
		{"an erasure waits for the deletions", "meta/catalog/apply.go", "s.EraseThrough = s.Retired", ""},
		{"an unread block is queued again", "vault/keeper/upload.go", "pass.Unread.Add(key, length)", "_, _ = key, length"},
		{"an object's number is never used again", "vault/keeper/upload.go", "k.objects += uint64(len(objects))", "defer func() { if advanced { k.objects += uint64(len(objects)) } }()"},
		{"an object outlasts the points that need it", "meta/catalog/query.go", "o.RetiredNs <= c.State.HorizonNs && ", ""},
		{"the horizon is written", "vault/keeper/chief.go", "k.store().SetHorizon(ctx, oldest)", "error(nil)"},
		{"a point has its last uploads", "vault/keeper/upload.go", "command.Shelve, upload); k.cut != nil", "command.Shelve, upload); false"},
		{"a point has no block that was dropped first", "vault/keeper/upload.go", "page.Dropped", "false"},
		{"a leader knows what it has forgotten", "meta/changes/changes.go", "through, !known", "through, !known && false"},
		{"changes follow one history", "meta/changes/changes.go", "err != nil || !has {", "err != nil || !has && false {"},
		{"a recall looks again after storing", "vault/keeper/recall.go", "err != nil || !at.Retained {", "err != nil {"},
	})
}

var rare = flag.Bool("rare", false, "also remove the defences that take hundreds of seeds to miss")

// Package keeper stages these races directly.
func TestRemovingARarelyNeededDefenceBreaksAPromise(t *testing.T) {
	if !*rare {
		t.Skip("needs -rare")
	}
	removeEach(t, "TheVaultKeeps", 100, 3000, []defence{
		{"a command counts once", "meta/catalog/apply.go", " || command.Serial <= s.Serial:", ":"},
		{"a command counts only in its history", "meta/catalog/apply.go", "slices.ContainsFunc(command.Seen, c.lacks)", "false"},
		{"an audit begins with a term", "meta/catalog/catalog.go", "next.Number\n", "next.Number\nif c.State.Audit == nil { c.State.Audit, c.State.NextAudit = next, nil }\n"},
		{"damage during a walk repeats it", "meta/catalog/apply.go", "c.State.Walk.Again = true", ""},
		{"the owner is checked after the horizon", "vault/keeper/chief.go", "err := k.check(ctx); err != nil { // After", "err := error(nil); err != nil { // After"},
		{"a restore checks the horizon", "vault/points/restore.go", "err == nil && p.ID().before(earliest)", "false && p.ID().before(earliest)"},
		{"a block that has moved is not lost", "vault/keeper/recall.go", " && len(at.Objects) > 0 && at.Objects[0].Id.EqualVT(id)", " && len(at.Objects) > 0"},
		{"a move counts only under its policy", "meta/catalog/cold.go", " || m.Policy != c.State.Policy", ""},
		{"a stray is searched before it goes", "vault/keeper/cold.go", "err == nil && page.Blocks.Len() > 0", "false"},
	})
}

// removeEach takes each defence out of the source in turn, and the simulation has to notice.
func removeEach(t *testing.T, simulation string, batch, most int, defences []defence) {
	for _, defence := range defences {
		t.Run(defence.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("../..", defence.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), defence.code), "the code has changed: update this test")
			mutant, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutant}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replace, 0o600))
			require.NoError(t, os.WriteFile(mutant, []byte(strings.Replace(string(source), defence.code, defence.without, 1)), 0o600))

			program := filepath.Join(t.TempDir(), "mutant.test")
			output, err := exec.Command("go", "test", "-c", "-o", program, "-overlay", overlay, "-vet=off").CombinedOutput()
			require.NoError(t, err, "%s", output)
			for first := 0; first < most; first += batch {
				output, err := exec.Command(program, "-test.run", simulation, "-first-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(batch)).CombinedOutput()
				if err != nil {
					require.Contains(t, string(output), broken)
					t.Logf("noticed within %d seeds", first+batch)
					return
				}
			}
			t.Fatalf("%d seeds did not notice", most)
		})
	}
}
