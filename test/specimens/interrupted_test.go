//go:build linux

package specimens

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"vouch/internal/demo"
	"vouch/internal/device"
	"vouch/internal/testbed"
)

// Each of these specimens is a device that was killed in the midst of something.
// journal/specimens.md says how they were made.
const interrupted = "testdata/interrupted/"

// canvas is one block, large enough to be edited in place.
func canvas(edits ...int) string {
	content := bytes.Repeat([]byte("c"), 1<<20)
	for _, offset := range edits {
		copy(content[offset:], edit)
	}
	return string(content)
}

func TestAHalfAppliedEditIsFinished(t *testing.T) {
	t.Parallel()
	s := unpack(t, interrupted+"v3-half-applied.tar.gz")
	require.True(t, canvas(10) == s.stored("files/shared/canvas"), "the specimen has the first of the edit's two writes")
	want := map[string]string{"notes": firstNotes, "canvas": canvas(10, 900_000)}

	dev, folder := s.startDevice()
	requireTree(t, folder, want) // With no servers to mend it.
	s.startServers()
	requireSentOnce(t, dev, folder, want, map[string][]string{"canvas": {"created " + canvas(), "edited " + want["canvas"]}})
	require.True(t, want["canvas"] == s.stored("files/shared/canvas"))
}

func TestSavesMadeOnRotAreHashedAndSent(t *testing.T) {
	t.Parallel()
	const rot = 500_000
	for name, isMendable := range map[string]bool{"one bit": true, "a whole byte": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := unpack(t, interrupted+"v3-unhashed.tar.gz")
			require.Contains(t, s.stored("drafts/journal"), "not hashed yet..")
			stored := []byte(s.stored("files/shared/canvas"))
			require.Equal(t, rot, bytes.IndexByte(stored, 'b'), "the specimen's rot")
			if !isMendable {
				path := filepath.Join(s.state(), "files/shared/canvas")
				info, err := os.Stat(path)
				require.NoError(t, err)
				stored[rot] = ^byte('c')
				require.NoError(t, os.WriteFile(path, stored, 0))
				require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
			}

			dev, folder := s.startDevice()
			read, err := os.ReadFile(filepath.Join(folder, "canvas"))
			if isMendable {
				require.NoError(t, err)
				require.True(t, string(read) == canvas(10, 900_000))
			} else {
				require.Error(t, err, "only the servers have the rotten page")
			}
			s.startServers()
			requireSentOnce(t, dev, folder, map[string]string{"notes": firstNotes, "canvas": canvas(10, 900_000)},
				map[string][]string{"canvas": {"created " + canvas(), "edited " + canvas(10), "edited " + canvas(10, 900_000)}})
		})
	}
}

// The device had started offline with an index from a backup, and had taken one save since. That index
// lists two saves as unsent which the servers have, and knows nothing of two later ones.
func TestAnUnfinishedRebuildIsFinished(t *testing.T) {
	t.Parallel()
	const during = "saved during the rebuild"
	s := unpack(t, interrupted+"v3-rebuilding.tar.gz")
	require.NoDirExists(t, filepath.Join(s.state(), "quarantine"), "the specimen has judged nothing yet")
	dev, folder := s.startDevice()
	s.startServers()
	require.NoError(t, dev.Wait(patiently(t)))

	// A save that the index lost is sent or quarantined, and not both.
	kept := map[string]string{}
	items, err := dev.Quarantine().List()
	require.NoError(t, err)
	for _, item := range items {
		content, err := os.ReadFile(item.File)
		require.NoError(t, err)
		kept[filepath.Base(item.Path)] = string(content)
	}
	require.Subset(t, map[string]string{"notes": queuedNotes, "new": queuedNew}, kept)
	files := map[string]string{"notes": secondNotes, "canvas": canvas(), "sent": sent, "during": during}
	histories := map[string][]string{
		"notes": {"created " + firstNotes, "edited " + secondNotes}, "canvas": {"created " + canvas()},
		"sent": {"created " + sent}, "during": {"created " + during},
	}
	if kept["notes"] == "" {
		files["notes"], histories["notes"] = queuedNotes, append(histories["notes"], "edited "+queuedNotes)
	}
	if kept["new"] == "" {
		files["new"], histories["new"] = queuedNew, []string{"created " + queuedNew}
	}
	requireSentOnce(t, dev, folder, files, histories)
}

// An editor had read four files, of which a colleague then changed three. It had since moved one of those
// to a backup and deleted another, as the first step of a save.
func TestWhatEditorsHadReadIsKept(t *testing.T) {
	t.Parallel()
	const archive = interrupted + "v3-editing.tar.gz"
	sentOnce := map[string][]string{"new": {"created " + queuedNew}}
	want := map[string]string{
		"notes": firstNotes, "canvas": canvas(), "new": queuedNew,
		"current": "first", "stale": "a colleague's stale", "moved~": "a colleague's moved",
	}

	t.Run("the editor has ended", func(t *testing.T) {
		t.Parallel()
		s := unpack(t, archive)
		dev, folder := s.startDevice()
		requireTree(t, folder, want)
		s.startServers()
		requireSentOnce(t, dev, folder, want, sentOnce)
	})

	t.Run("the editor outlives the upgrade", func(t *testing.T) {
		t.Parallel()
		s := unpack(t, archive)
		editor := exec.CommandContext(t.Context(), "sh", "-ec", `read -r folder; for name in current stale moved deleted; do printf "my $name" >"$folder/$name"; done; rm "$folder/moved~"; :`)
		input, err := editor.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, editor.Start())
		s.giveRecordsTo(editor.Process.Pid)
		dev, folder := s.startDevice()
		s.startServers()
		requireSentOnce(t, dev, folder, want, sentOnce)

		fmt.Fprintln(input, folder)
		require.NoError(t, editor.Wait())
		require.NoError(t, dev.Wait(patiently(t)))
		require.Equal(t, []string{"my current"}, contents(t, folder, "current*"))
		require.Equal(t, []string{"a colleague's stale"}, contents(t, folder, "stale"))
		require.Equal(t, []string{"my stale"}, contents(t, folder, "stale (conflict*"))
		// The first steps of these two saves were sent before the upgrade. The backup comes back, since it is the colleague's only copy.
		require.Equal(t, []string{"my moved", "a colleague's moved"}, contents(t, folder, "moved*"))
		require.Equal(t, []string{"my deleted"}, contents(t, folder, "deleted*"))
	})
}

// giveRecordsTo makes a live process the one that v3's views and exits are about.
func (s *specimen) giveRecordsTo(pid int) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	require.NoError(s.t, err)
	started, err := strconv.ParseUint(strings.Fields(string(stat))[21], 10, 64)
	require.NoError(s.t, err)

	// After a header, a record is: process (4), flags (4), started (8), the rest (40), checksum (8).
	const size = 64
	views, exits := []byte(s.stored("views")), []byte(s.stored("exits"))
	editor := binary.BigEndian.Uint32(exits[size:])
	require.NotZero(s.t, editor)
	for name, data := range map[string][]byte{"views": views, "exits": exits} {
		for record := range slices.Chunk(data[size:], size) {
			if binary.BigEndian.Uint32(record) == editor {
				binary.BigEndian.PutUint32(record, uint32(pid))
				binary.BigEndian.PutUint64(record[8:], started)
				binary.BigEndian.PutUint64(record[56:], xxh3.Hash(record[:56]))
			}
		}
		require.NoError(s.t, os.WriteFile(filepath.Join(s.state(), name), data, 0o600))
	}
}

func (s *specimen) stored(name string) string {
	content, err := os.ReadFile(filepath.Join(s.state(), name))
	require.NoError(s.t, err)
	return string(content)
}

// requireSentOnce requires that the device comes to rest with these files and histories.
func requireSentOnce(t *testing.T, dev *device.Device, folder string, files map[string]string, histories map[string][]string) {
	ctx := patiently(t)
	require.NoError(t, dev.Wait(ctx))
	requireTree(t, folder, files)
	for name, want := range histories {
		requireHistory(ctx, t, dev, demo.Folder+"/"+name, want)
	}
	status := dev.Status()
	require.Equal(t, []int{0, 0, 0}, []int{status.Pending, status.Held, status.Conflicts})
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testbed.Patience)
	t.Cleanup(cancel)
	return ctx
}

func requireTree(t *testing.T, folder string, files map[string]string) {
	want := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(want, name), []byte(content), 0o644))
	}
	require.Equal(t, testbed.Tree(t, want), testbed.Tree(t, folder))
}

func contents(t *testing.T, folder, pattern string) (all []string) {
	paths, err := filepath.Glob(filepath.Join(folder, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		all = append(all, string(content))
	}
	return all
}
