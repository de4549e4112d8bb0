//go:build linux

// Package specimens opens what each version of Vouch left on disk: a whole
// cluster, and a device that was killed with work to do. The keys in a specimen
// belong to that cluster alone.
package specimens

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/collect"
	"vouch/internal/demo"
	"vouch/internal/device"
	"vouch/internal/meta/metaclient"
	"vouch/internal/testbed"
)

func TestEverySpecimenOpens(t *testing.T) {
	eachSpecimen(t, ".", func(t *testing.T, s *specimen) {
		ctx := patiently(t)

		// Each side is read while the other cannot mend it.
		dev, folder := s.startDevice()
		dev.Pause()
		requireFiles(t, dev, folder)
		collector := s.startServers()
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			health, err := collector.Fsck(ctx, false)
			require.NoError(c, err)
			require.Equal(c, collect.Health{Blocks: 7, Unreachable: []string{}}, health)
		}, testbed.Patience, 100*time.Millisecond)

		dev.Resume()
		require.NoError(t, dev.Wait(ctx))
		_, err := dev.Core().Scrub(ctx, nil)
		require.NoError(t, err)
		requireFiles(t, dev, folder)
		require.NoError(t, dev.Core().Accept(demo.Folder+"/held"))
		require.NoError(t, dev.Wait(ctx))
		for name, want := range map[string][]string{
			"notes":     {"created " + firstNotes, "edited " + secondNotes, "edited " + queuedNotes},
			"art/large": {"created " + large(false), "edited " + large(true)},
			"art/moved": {"created " + sent, "moved " + sent},
			"to delete": {"created " + sent, "deleted "},
			"script":    {"created " + script},
			"new":       {"created " + queuedNew},
			"held":      {"created " + held},
		} {
			requireHistory(ctx, t, dev, demo.Folder+"/"+name, want)
		}
		requireUsage(ctx, t, collector.Meta.(*metaclient.Client))
	})
}

func (s *specimen) state() string { return filepath.Join(s.dir, "dev1", "state") }

func (s *specimen) startDevice() (_ *device.Device, folder string) {
	state, mount := s.state(), filepath.Join(s.dir, "dev1", "mount")
	s.renew(state)
	setMount(s.t, state, mount)
	dev, err := device.Open(device.Config{State: state, Boot: s.boot, Network: s.dial, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil))})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, dev.Close()) })
	return dev, filepath.Join(mount, demo.Folder)
}

func requireFiles(t *testing.T, dev *device.Device, folder string) {
	want := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(want, "art"), 0o755))
	require.NoError(t, os.Mkdir(filepath.Join(want, "empty"), 0o755))
	require.NoError(t, os.Symlink("art/large", filepath.Join(want, "link")))
	require.NoError(t, os.WriteFile(filepath.Join(want, "script"), []byte(script), 0o755))
	for name, content := range map[string]string{"notes": queuedNotes, "new": queuedNew, "held": held, "art/large": large(true), "art/moved": sent} {
		require.NoError(t, os.WriteFile(filepath.Join(want, name), []byte(content), 0o644))
	}
	require.Equal(t, testbed.Tree(t, want), testbed.Tree(t, folder))

	status := dev.Status()
	require.Equal(t, []int{1, 0, 0}, []int{status.Held, status.Conflicts, status.Repaired})
	items, err := dev.Quarantine().List()
	require.NoError(t, err)
	require.Len(t, items, 1)
	kept, err := os.ReadFile(items[0].File)
	require.NoError(t, err)
	require.Equal(t, []string{demo.Folder + "/script", tornScript}, []string{items[0].Path, string(kept)})
}

// requireHistory reads each revision from the servers.
func requireHistory(ctx context.Context, t *testing.T, dev *device.Device, path string, want []string) {
	var versions []device.Version
	require.NoError(t, dev.Log(ctx, device.LogRequest{Path: path}, func(page []device.Version) { versions = append(versions, page...) }, nil))
	require.Len(t, versions, len(want), path)
	for i, version := range versions {
		var content strings.Builder
		if !version.Deleted {
			require.NoError(t, dev.Cat(ctx, path, version.Revision, &content, nil))
		}
		require.True(t, want[i] == version.Change+" "+content.String(), "revision %d of %s: %s %.40q", i, path, version.Change, &content)
	}
}
