package apps

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// The field cases about names and changes to the tree.

func everyContent(t *testing.T, d testbed.Device) []string {
	t.Helper()
	return slices.Collect(maps.Values(contents(t, d)))
}

func TestField06RenameThatChangesOnlyCase(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "echo logo > LOGO.psd; mkdir ART; echo art > ART/f")
	bed.Sync()
	sh(t, a, "mv LOGO.psd logo.psd; mv ART art")
	requireUntroubled(t, bed)
	require.Equal(t, map[string]string{"logo.psd": "logo\n", "art/f": "art\n"}, contents(t, b))

	sh(t, a, "echo upper > Cut.mov; echo lower > cut.mov")
	settle(t, bed)
	require.True(t, reports(b, "cut.mov"), "the clash is not pointed out")
	sh(t, a, "rm Cut.mov")
	requireUntroubled(t, bed)
	require.Equal(t, "lower\n", b.Read("cut.mov"))
}

func TestNamesAreBytes(t *testing.T) {
	bed, a, b := pair(t)
	unportable := []string{"CON", "aux.txt", "a:b", "what?", "dot.", "space ", "back\\slash", "new\nline", "caf\u00e9", "cafe\u0301"}
	want := map[string]string{}
	for _, name := range append(unportable, "\xff\xfe", "-rf", " lead", "\x1b[2J", "...", strings.Repeat("n", 255), "🎬") {
		want[name] = name
		a.Write(name, name)
	}
	settle(t, bed)
	require.Equal(t, want, contents(t, b))
	for name := range want {
		require.Equal(t, []string{name}, versions(b, name))
	}
	for _, name := range unportable[:8] {
		require.True(t, reports(b, name), "%q is not pointed out", name)
	}
	require.True(t, reports(b, "caf"))
	require.NotContains(t, b.Run("status").OK()+b.Run("log", b.Path(".")).OK(), "\x1b")
}

func TestField07NoRoomForTheConflictSuffix(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	a, b, c := bed.Device(1), bed.Device(2), bed.Device(3)
	name := strings.Repeat("語", 83) + "é.psd"
	require.Len(t, name, 255)
	a.Write(name, "base")
	bed.Sync()
	offline(a, b, c)
	for _, d := range []testbed.Device{a, b, c} {
		d.Write(name, d.Name)
	}
	online(a, b, c)
	for name := range settle(t, bed) {
		require.True(t, utf8.ValidString(name) && strings.HasSuffix(name, ".psd"), name)
	}
	require.ElementsMatch(t, []string{"dev1", "dev2", "dev3"}, everyContent(t, a))
}

func TestField08DirectoryDeletedWhileItGainsAChild(t *testing.T) {
	for _, order := range []string{"deletion first", "edits first", "evicted"} {
		t.Run(order, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, "mkdir shots; echo old > shots/old.exr; echo untouched > shots/other.exr")
			bed.Sync()
			if order == "evicted" {
				b.Run("evict", b.Path("shots")).OK()
			}
			offline(a, b)
			sh(t, b, "echo new > shots/new.exr; echo edited > shots/old.exr")
			sh(t, a, "rm -r shots")
			if order == "edits first" {
				online(b)
			}
			online(a, b)
			settle(t, bed)
			require.Equal(t, map[string]string{"shots/new.exr": "new\n", "shots/old.exr": "edited\n"}, contents(t, a))
			a.Run("restore", a.Path("shots/other.exr")).OK()
			settle(t, bed)
			require.Equal(t, "untouched\n", b.Read("shots/other.exr"))
		})
	}
}

func TestField09FileBecomesADirectory(t *testing.T) {
	bed, a, b := pair(t)
	const nest, unnest = "mv intro t; mkdir intro; mv t intro/v1", "mv intro/v1 t; rmdir intro; mv t intro"
	a.Write("intro", "text")
	for _, step := range [][2]string{{nest, "intro/v1"}, {unnest, "intro"}} {
		bed.Sync()
		offline(b)
		sh(t, a, step[0])
		online(a, b)
		requireUntroubled(t, bed)
		require.Equal(t, map[string]string{step[1]: "text"}, contents(t, b))
	}
	offline(b)
	b.Write("intro", "edited")
	sh(t, a, nest)
	online(a, b)
	require.Equal(t, "directory", settle(t, bed)["intro"])
	require.Contains(t, everyContent(t, a), "edited")
}

func TestField10RotatingAndSwappingNames(t *testing.T) {
	bed, a, b := pair(t)
	const size = 1 << 20
	old := map[string]string{}
	for _, name := range []string{"1.bak", "2.bak", "a", "b"} {
		old[name] = random(size)
		a.Write(name, old[name])
	}
	sh(t, a, "touch -r a b")
	bed.Sync()
	offline(b)
	// The new file compresses to nothing, since a starved gateway rightly has it sent again.
	sent, received, fresh := count(a).Sent, count(b).Received, strings.Repeat("n", size)
	sh(t, a, "mv 2.bak 3.bak; mv 1.bak 2.bak")
	a.Write("1.bak", fresh)
	sh(t, a, "mv a t; mv b a; mv t b")
	online(a, b)
	requireUntroubled(t, bed)
	want := map[string]string{"1.bak": fresh, "2.bak": old["1.bak"], "3.bak": old["2.bak"], "a": old["b"], "b": old["a"]}
	require.True(t, maps.Equal(want, contents(t, b)))
	require.Less(t, count(a).Sent-sent, size/2)
	require.Less(t, count(b).Received-received, size/2)
}

func TestField11DeleteDoesNotFollowASymlink(t *testing.T) {
	bed, a, b := pair(t)
	outside := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "keep.txt"), []byte("mine"), 0o644))
	untouched := testbed.Tree(t, outside)
	sh(t, b, "mkdir proj; ln -s "+outside+" proj/lib")
	bed.Sync()
	sh(t, a, "rm -r proj")
	require.Empty(t, requireUntroubled(t, bed))

	sh(t, a, "mkdir proj")
	bed.Sync()
	offline(a)
	a.Write("proj/lib/keep.txt", "real")
	sh(t, b, "ln -s "+outside+" proj/lib")
	online(b, a)
	require.Contains(t, slices.Collect(maps.Values(settle(t, bed))), "link to "+outside)
	require.Equal(t, []string{"real"}, everyContent(t, b))
	require.Len(t, conflictCopies(t, b), 1)
	require.Equal(t, untouched, testbed.Tree(t, outside))
}
