//go:build !race

package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each defence is taken out of the source in turn, and the simulation has to notice.
func TestRemovingADefenceBreaksAPromise(t *testing.T) {
	for _, defence := range []struct{ name, file, code, without string }{
		{"a delete obeys the stamp", "blocks/pack/store.go", "case e.stamp < floors[i] && ", "case "},
		{"garbage is found after the floor is raised", "collect/collect.go", "garbage, err = r.Meta.Unreferenced(ctx, shard, garbage)", ""},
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
	} {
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
			const batch, most = 4, 400
			for first := 0; first < most; first += batch {
				output, err := exec.Command(program, "-test.run", "NeverTakes", "-first-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(batch)).CombinedOutput()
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
