package apps

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// TestOfflineChangesConverge has devices change one tree while offline, and
// reconnect in random order. Every content is unique. It must survive unless
// a device overwrote or removed it while looking at it.
func TestOfflineChangesConverge(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		t.Parallel()
		bed := testbed.Start(t, 3)
		devices := []testbed.Device{bed.Device(1), bed.Device(2), bed.Device(3)}
		e := &editor{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, owed: map[string]bool{}}
		for round := range 6 {
			offline(devices...)
			for _, d := range devices {
				for range 3 + e.IntN(12) {
					e.change(d)
				}
			}
			e.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
			for _, d := range devices {
				e.note("%s reconnects", d.Name)
				if d.Run("resume").OK(); round%2 == 0 {
					d.Wait()
				}
			}
			settle(t, bed)
			e.requireOwed(devices[0])
		}
		for _, d := range devices {
			require.Zero(t, d.Status().Quarantined+d.Status().Held)
		}
	})
}

type editor struct {
	*rand.Rand
	t      *testing.T
	owed   map[string]bool
	serial int
}

func (e *editor) note(format string, args ...any) { e.t.Logf(format, args...) }

func (e *editor) requireOwed(d testbed.Device) {
	for _, content := range slices.Sorted(maps.Keys(e.owed)) {
		require.Contains(e.t, everyContent(e.t, d), content, "nobody replaced this, but it is gone")
	}
}

// change makes one change that is valid on this device.
func (e *editor) change(d testbed.Device) {
	before, tree := contents(e.t, d), testbed.Tree(e.t, d.Path("."))
	directories := []string{"."}
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		if tree[name] == "directory" {
			directories = append(directories, name)
		}
	}
	fresh := path.Join(directories[e.IntN(len(directories))], string(rune('a'+e.IntN(4))))
	existing := fresh
	if names := slices.Sorted(maps.Keys(tree)); len(names) > 0 {
		existing = names[e.IntN(len(names))]
	}
	e.serial++
	content := fmt.Sprintf("content %d of %s", e.serial, d.Name)
	verb := []string{"create", "create", "overwrite", "overwrite", "replace", "append", "mkdir", "mkdir", "move", "move", "remove", "chmod"}[e.IntN(12)]
	err := apply(d, verb, existing, fresh, content)
	e.note("%s: %s existing=%s fresh=%s %q: %v", d.Name, verb, existing, fresh, content, err)
	require.False(e.t, err != nil && strings.Contains(err.Error(), "input/output"), "%v", err)

	after := everyContent(e.t, d)
	for _, old := range before {
		if !slices.Contains(after, old) {
			delete(e.owed, old)
		}
	}
	for _, now := range after {
		if strings.HasSuffix(now, content) {
			e.owed[now] = true
		}
	}
}

func apply(d testbed.Device, verb, existing, fresh, content string) error {
	switch verb {
	case "create":
		return os.WriteFile(d.Path(fresh), []byte(content), 0o644)
	case "overwrite":
		return os.WriteFile(d.Path(existing), []byte(content), 0o644)
	case "replace":
		temporary := d.Path(existing + ".tmp")
		defer os.Remove(temporary)
		return cmp.Or(os.WriteFile(temporary, []byte(content), 0o644), os.Rename(temporary, d.Path(existing)))
	case "append":
		file, err := os.OpenFile(d.Path(existing), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteString(content)
		return cmp.Or(err, file.Close())
	case "mkdir":
		return os.Mkdir(d.Path(fresh), 0o755)
	case "move":
		return os.Rename(d.Path(existing), d.Path(fresh))
	case "remove":
		return os.RemoveAll(d.Path(existing))
	default:
		return os.Chmod(d.Path(existing), 0o755)
	}
}
