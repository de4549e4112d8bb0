package known

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/vfs"
)

func TestTheNextClientReadsWhatWasNotedInRoomThatIsUsedAgain(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "ledger"), rand.New(rand.NewPCG(1, 2))
	names, files := map[vfs.Node]Name{}, map[vfs.Handle]File{}
	for range 20 {
		l, err := Open(path, os.O_CREATE)
		require.NoError(t, err)
		require.ElementsMatch(t, slices.Collect(maps.Values(names)), l.Names())
		require.ElementsMatch(t, slices.Collect(maps.Values(files)), l.Files())
		for range 2000 {
			n := Name{Node: vfs.Node(random.IntN(100)), Directory: vfs.Node(random.IntN(2)), Name: strings.Repeat("n", 1+127*random.IntN(3))}
			handle, lookups := vfs.Handle(n.Node), random.Uint64N(3)
			switch random.IntN(4) {
			case 0:
				attr := vfs.Attr{Node: n.Node, Size: random.Int64()}
				l.Found(n.Directory, n.Name, attr, lookups)
				n.Stamp, n.Lookups = attr.Stamp(), names[n.Node].Lookups+lookups
				names[n.Node] = n
			case 1:
				l.Forget(n.Node, lookups)
				left := names[n.Node]
				left.Lookups -= min(left.Lookups, lookups)
				names[n.Node] = left
			case 2:
				l.Released(handle)
				l.Opened(handle, n.Node, 7, os.O_RDWR)
				files[handle] = File{Handle: handle, Node: n.Node, Opener: 7, Flags: os.O_RDWR}
			default:
				l.Released(handle)
				delete(files, handle)
			}
			if names[n.Node].Lookups == 0 {
				delete(names, n.Node)
			}
		}
		require.LessOrEqual(t, l.size, 3*growth)
		require.NoError(t, l.Close())
	}
}

func TestWhichOpenFilesGoOn(t *testing.T) {
	reader, writer := File{Handle: 1, Opener: 1}, File{Handle: 2, Opener: 1, Flags: os.O_WRONLY}
	input, log := File{Handle: 3, Opener: 2}, File{Handle: 4, Opener: 2, Flags: os.O_RDWR}
	all := []File{reader, writer, input, log, {Handle: 5, Opener: 2, LocksBytes: true}, {Handle: 6, Opener: 1, Lost: true}}
	lost := func(seamless, keepsLocks bool, changed vfs.Handle) []vfs.Handle {
		return slices.Sorted(maps.Keys(goOn(all, seamless, keepsLocks, func(f File) bool { return f.Handle != changed })))
	}
	require.Equal(t, []vfs.Handle{4, 5, 6}, lost(true, false, 0))
	require.Equal(t, []vfs.Handle{2, 4, 5, 6}, lost(false, false, 0))
	require.Equal(t, []vfs.Handle{6}, lost(true, true, 0))
	require.Equal(t, []vfs.Handle{4, 5, 6}, lost(true, true, 5))
}

// BenchmarkOneFile is what a lookup, an open, a close and a forgetting cost together.
func BenchmarkOneFile(b *testing.B) {
	l, err := Open(filepath.Join(b.TempDir(), "ledger"), os.O_CREATE)
	require.NoError(b, err)
	defer l.Close()
	for node := vfs.Node(2); b.Loop(); node++ {
		l.Found(vfs.Root, "frame.0001.exr", vfs.Attr{Node: node}, 1)
		l.Opened(vfs.Handle(node), node, 1, 0)
		l.Released(vfs.Handle(node))
		l.Forget(node-100_000, 1)
	}
}
