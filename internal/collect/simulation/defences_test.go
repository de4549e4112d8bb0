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
		{"a patched block holds its sources", "meta/folder/layered.go", "w.store(l.Source(i), uint64(length), 1)", "w.store(l.Source(i), uint64(length), uint64(min(i, 1)))"},
		{"a patch's sources are stamped above the floor", "meta/folder/apply.go", "!stamped && len(offered) > 0", "false"},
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
		{"the servers are asked before the vault is given up", "collect/held.go", "uint64(len(lacking)))", "0)"},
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

var rare = flag.Bool("rare", false, "have seeds, and not staged races, notice the defences that are rarely needed")

// Seeds take minutes to miss these, and any change to the code gives a seed another schedule. So package keeper stages each race.
func TestRemovingARarelyNeededDefenceBreaksAPromise(t *testing.T) {
	for _, race := range []struct {
		test string
		defence
	}{
		{"TestALateCopyOfACommandLocatesNothingInADeletedObject", defence{"a command counts once", "meta/catalog/apply.go", " || command.Serial <= s.Serial:", ":"}},
		{"TestAShardThatGoesBackDuringAnUploadSkipsNoBlock", defence{"a command counts only in its history", "meta/catalog/apply.go", "slices.ContainsFunc(command.Seen, c.lacks)", "false"}},
		{"TestAPurgesAuditEndsTheUploadsFromBeforeIt", defence{"an audit begins with a term", "meta/catalog/catalog.go", "next.Number\n", "next.Number\nif c.State.Audit == nil { c.State.Audit, c.State.NextAudit = next, nil }\n"}},
		{"TestDamageBehindAWalkIsNotMissed", defence{"damage during a walk repeats it", "meta/catalog/apply.go", "c.State.Walk.Again = true", ""}},
		{"TestEitherARestoreOrAHorizonGivesWay", defence{"the owner is checked after the horizon", "vault/keeper/chief.go", "err := k.check(ctx); err != nil { // After", "err := error(nil); err != nil { // After"}},
		{"TestEitherARestoreOrAHorizonGivesWay", defence{"a restore checks the horizon", "vault/points/restore.go", "err == nil && p.ID().before(earliest)", "false && p.ID().before(earliest)"}},
		{"TestARecallFollowsABlockThatMoves", defence{"a block that has moved is not lost", "vault/keeper/recall.go", " && len(at.Objects) > 0 && at.Objects[0].Id.EqualVT(id)", " && len(at.Objects) > 0"}},
		{"TestBlocksThatAreDroppedAgainOnTheirWayBackComeBackAgain", defence{"a move counts only under its policy", "meta/catalog/cold.go", " || m.Policy != c.State.Policy", ""}},
		{"TestAShardThatGoesBackFindsItsColdBlocksInLaterObjects", defence{"a stray is searched before it goes", "vault/keeper/cold.go", "err == nil && page.Blocks.Len() > 0", "false"}},
		{"TestAnObjectThatIsFoundDamagedOnItsWayBackStaysCold", defence{"a damaged object stays cold", "meta/catalog/cold.go", "> 0 && !o.Damaged && ", "> 0 && "}},
		{"TestStraysAreSearchedAgainOnceAnObjectIsMissed", defence{"strays are searched again after damage", "meta/catalog/apply.go", "c.State.Salvaged = 0", ""}},
	} {
		// No seed can miss two of them. A keeper whose upload fails ends its term anyway, and nothing is promised of a block whose object was being deleted.
		if *rare && race.name != "an audit begins with a term" && race.name != "strays are searched again after damage" {
			removeEach(t, "TheVaultKeeps", 40, 3000, []defence{race.defence})
			continue
		}
		t.Run(race.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.Command(buildWithout(t, race.defence, "../../vault/keeper"), "-test.run", race.test).CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+race.test)
		})
	}
}

// removeEach takes each defence out of the source in turn, and the simulation has to notice.
func removeEach(t *testing.T, simulation string, batch, most int, defences []defence) {
	for _, defence := range defences {
		t.Run(defence.name, func(t *testing.T) {
			t.Parallel()
			program := buildWithout(t, defence, ".")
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

// buildWithout returns the program of a package's tests.
func buildWithout(t *testing.T, defence defence, dir string) string {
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
	output, err := exec.Command("go", "test", "-c", "-o", program, "-overlay", overlay, "-vet=off", dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}
