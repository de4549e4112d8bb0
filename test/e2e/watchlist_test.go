package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// linesSoFar returns what a device's watcher has printed, without the authors.
func (w watcher) linesSoFar(dev testbed.Device) (lines []string) {
	dev.Write("end", "end")
	for {
		fields := strings.Split(w.line(), "\t")
		if fields[2] == "shared/end" {
			return lines
		}
		lines = append(lines, fields[0]+" "+strings.Join(fields[2:], " "))
	}
}

func TestWatchKeepsTheFilesOfADirectoryThatIsReplacedAroundThem(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	one, two := bed.Device(1), bed.Device(2)
	one.Write("out/old", "old")
	bed.Sync()
	w := startWatch(t, two.Path("."))
	two.Run("pause").OK()
	for _, step := range []string{"mkdir new", "mv out/old new", "rmdir out", "mv new out"} {
		shell(t, one.Path("."), step)
		one.Wait()
	}
	two.Run("resume").OK()
	bed.Sync()
	listed := map[string]bool{"shared/out": true, "shared/out/old": true}
	lines := w.linesSoFar(two)
	for _, line := range lines {
		fields := strings.Fields(line)
		require.NotEqual(t, "delete shared/out/old", line)
		if fields[0] == "write" || fields[0] == "mkdir" {
			listed[fields[1]] = true
		} else if fields[0] != "attributes" {
			top, next := fields[len(fields)-1], map[string]bool{}
			for path := range listed {
				if path != top && !strings.HasPrefix(path, top+"/") {
					next[path] = true
				} else if fields[0] == "move" {
					next[fields[1]+path[len(top):]] = true
				}
			}
			listed = next
		}
	}
	require.Equal(t, map[string]bool{"shared/out": true, "shared/out/old": true}, listed, "%q", lines)
}

func TestWatchNamesNoOtherFileWhenADirectoryGoesBeforeItsFile(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	one, two := bed.Device(1), bed.Device(2)
	one.Write("notes", "these stay")
	one.Write("old/drafts/notes", "these go")
	bed.Sync()
	w := startWatch(t, two.Path("."))
	two.Run("pause").OK()
	require.NoError(t, os.RemoveAll(one.Path("old")))
	one.Wait()
	require.NoError(t, os.Remove(two.Path("old/drafts/notes"))) // This program goes on, so the deletion settles.
	two.Run("resume").OK()
	bed.Sync()
	lines := w.linesSoFar(two)
	require.Contains(t, lines, "delete shared/old")
	for _, line := range lines {
		require.Contains(t, line, " shared/old")
	}
}

func TestALocalSaveByRenameIsReadableAtItsLine(t *testing.T) {
	t.Parallel()
	dev := testbed.Start(t, 1).Device(1)
	dev.Write("scene", "first")
	dev.Wait()
	w := startWatch(t, dev.Path("scene"))
	for i := range 100 {
		content, renamed := fmt.Sprint(i), make(chan error, 1)
		dev.Write("scene.tmp", content)
		go func() { renamed <- os.Rename(dev.Path("scene.tmp"), dev.Path("scene")) }()
		require.Equal(t, "write\tdev1\tshared/scene", w.line())
		require.Equal(t, content, dev.Read("scene"))
		require.NoError(t, <-renamed)
	}
}
