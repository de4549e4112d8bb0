package files_test

import (
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

func TestWhatARenameWouldKeepStaysInAMoveToAnotherFolder(t *testing.T) {
	for top, stays := range map[string]map[string]bool{
		"project":      {"project/": false, "project/deep/": false, "project/deep/b.key": true, "project/deep/work": false},
		"private":      {"private/": true, "private/pay": true},
		"a.key":        {"a.key": false},
		"private/site": {"private/site/": false, "private/site/index": false},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, _ := withSecrets(s)
			a.mkdir("project/deep")
			a.mkdir("private/site")
			for _, name := range []string{"project/deep/b.key", "project/deep/work", "private/site/index"} {
				a.write(name, "1")
			}
			a.wait()
			a.disconnect()
			a.SetFolders([]*wire.Grant{
				{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_WRITE},
				{Folder: &wire.Folder{Id: folderID + 1, Name: "other"}, Permission: wire.Permission_WRITE},
			})
			require.NoError(t, a.LearnSnapshot(folderID+1, func([]byte) (*wire.SnapshotReply, error) { return new(wire.SnapshotReply), nil }))
			there := func(name string) string { return path.Join("../other", name[len(top)-len(path.Base(top)):]) }
			require.ErrorIs(t, a.tryRename(top, there(top), files.NoReplace), syscall.EXDEV)
			for _, name := range slices.Sorted(maps.Keys(stays)) {
				if strings.HasSuffix(name, "/") {
					a.mkdir(there(name))
				} else {
					a.write(there(name), "1")
				}
			}
			for name, want := range stays {
				listed, err := a.Ignored(path.Join("shared", there(name)))
				require.NoError(t, err)
				require.Equal(t, want, slices.ContainsFunc(listed, func(i report.Ignored) bool {
					return i.Path == path.Join("shared", there(name)) && i.Why == "unshared"
				}), name)
			}
		})
	}
}

func TestACopyOfALikelySecretUnderItsNameStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "/app/.env\n/app/film.mov\n")
		a.mkdir("app")
		a.mkdir("copy")
		a.write("app/.env", "secret")
		a.write("app/film.mov", "work")
		cp := a.as(newEditor())
		for _, name := range []string{".env", "film.mov"} {
			cp.write("copy/"+name, cp.read("app/"+name))
		}
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("copy/film.mov"))
		require.Equal(t, 1, a.Status().Unshared)
	})
}
