package devicecmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
)

func TestAnEmptyPathIsRefusedBeforeAnythingIsDone(t *testing.T) {
	for _, args := range [][]string{
		{"accept", ""}, {"accept", "a", ""}, {"discard", ""}, {"evict", ""}, {"rewind", "", "--to", "1h", "--yes"}, {"restore", ""},
		{"conflicts", "resolve", "", "--keep", "copy"}, {"unlock", ""}, {"locks", ""}, {"watch", ""}, {"quarantine", "restore", "ab", "--to", ""},
	} {
		root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
		root.AddCommand(Commands()...)
		root.SetArgs(append(args, "--state", t.TempDir()))
		require.ErrorContains(t, root.Execute(), "is empty", args)
	}
}

func TestAnItemIsNotRestoredThroughALink(t *testing.T) {
	device, outside := target{mount: t.TempDir()}, t.TempDir()
	require.NoError(t, os.MkdirAll(device.mounted("shared/real"), 0o777))
	require.NoError(t, os.Symlink(outside, device.mounted("shared/renders")))
	require.NoError(t, os.Symlink("real", device.mounted("shared/other")))
	for _, path := range []string{"shared/renders/a", "shared/renders/deep/a", "shared/other/a"} {
		_, err := homeOf(quarantine.Item{Path: path}, report.Occupant{}, device)
		require.ErrorContains(t, err, "symbolic link", path)
	}
	for _, path := range []string{"shared/real/a", "shared/gone/deep/a", "shared/renders"} {
		home, err := homeOf(quarantine.Item{Path: path}, report.Occupant{}, device)
		require.NoError(t, err)
		require.Equal(t, device.mounted(path), home)
	}
}

func TestAnUnsoundItemDoesNotReplaceItsFile(t *testing.T) {
	_, err := homeOf(quarantine.Item{Path: "shared/a", Reason: "torn" + quarantine.Unsound}, report.Occupant{}, target{mount: t.TempDir()})
	require.ErrorContains(t, err, "--to")
}

func TestAnItemIsRestoredUnderTheLongestName(t *testing.T) {
	source, destination := filepath.Join(t.TempDir(), "kept"), filepath.Join(t.TempDir(), strings.Repeat("n", 255))
	require.NoError(t, os.WriteFile(source, []byte("new"), 0o600))
	require.NoError(t, os.WriteFile(destination, []byte("old"), 0o700))
	require.NoError(t, copyOut(quarantine.Item{File: source}, destination))
	text, _ := os.ReadFile(destination)
	require.Equal(t, "new", string(text))
	info, _ := os.Stat(destination)
	require.EqualValues(t, 0o700, info.Mode())
}
