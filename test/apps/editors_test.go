package apps

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/testbed"
)

func office(t *testing.T, d testbed.Device, name string) *session {
	t.Helper()
	driver, err := filepath.Abs("testdata/office.py")
	require.NoError(t, err)
	return startSession(t, d, "/usr/bin/python3 -u "+driver+" "+name, "echo")
}

// A colleague's save lands at each moment of LibreOffice's own in turn.
func TestLibreOfficeGoesOnSavingAfterARace(t *testing.T) {
	need(t, "soffice")
	bed, a, b := pair(t)
	editor := office(t, a, "first.odt")
	editor.do("type first\nsave")
	original := a.Read("first.odt")
	editor.do("type colleague\nsave")
	theirs := a.Read("first.odt")
	began := time.Now()
	editor.do("type more\nsave")
	saveTime := time.Since(began)

	const rounds = 24
	for round := range rounds {
		b.Write(fmt.Sprintf("%d/report.odt", round), original)
	}
	bed.Sync()
	for round := range rounds {
		name := fmt.Sprintf("%d/report.odt", round)
		editor.do("open " + name + "\ntype mine")
		raced := make(chan error)
		time.AfterFunc(saveTime*time.Duration(round)/rounds, func() { raced <- os.WriteFile(b.Path(name), []byte(theirs), 0o644) })
		editor.do("save")
		require.NoError(t, <-raced)
		editor.do("type again\nsave")
	}
	editor.quit("quit")
	settle(t, bed)
	// Whichever came first, the last save of each is still there.
	for round := range rounds {
		texts := sh(t, b, fmt.Sprintf(`for f in %d/*.odt; do /usr/bin/python3 -m zipfile -e "$f" $OUTSIDE; cat $OUTSIDE/content.xml; done`, round))
		require.Contains(t, texts, "colleague", "round %d", round)
		require.Contains(t, texts, "again", "round %d", round)
	}
}

// The device reconnects just as the save takes the name, so the winner comes while LibreOffice opens it again.
func TestLibreOfficeGoesOnSavingAfterItLosesARace(t *testing.T) {
	need(t, "soffice")
	bed, a, b := pair(t)
	editor := office(t, a, "first.odt")
	editor.do("type first\nsave")
	const rounds = 6
	for round := range rounds {
		name := fmt.Sprintf("%d/report.odt", round)
		a.Write(name, a.Read("first.odt"))
		bed.Sync()
		editor.do("open " + name + "\ntype mine")
		offline(a)
		sh(t, b, "echo colleague > "+name)
		b.Wait()
		before, err := os.Stat(a.Path(name))
		require.NoError(t, err)
		resumed := make(chan error, 1)
		go func() {
			for now := before; os.SameFile(before, now) && t.Context().Err() == nil; now, _ = os.Stat(a.Path(name)) {
				time.Sleep(200 * time.Microsecond)
			}
			_, err := device.CallPause.Do(t.Context(), a.State, false, socket.Watcher{})
			resumed <- err
		}()
		editor.do("save")
		require.NoError(t, <-resumed)
		a.Wait()
		editor.do("type again\nsave")
	}
	editor.quit("quit")
	require.Len(t, settle(t, bed), 1+3*rounds)
	for round := range rounds {
		require.Regexp(t, "(?s)^colleague.*again", sh(t, b, fmt.Sprintf(
			`cd %d; cat report.odt; /usr/bin/python3 -m zipfile -e *conflict* $OUTSIDE; cat $OUTSIDE/content.xml`, round)))
	}
}

func TestVimOverwritesNothingAfterTheClientLosesItsIndex(t *testing.T) {
	need(t, "vim")
	bed, a, b := pair(t)
	b.Write("changed", "5\n")
	b.Write("unchanged", "5\n")
	bed.Sync()
	// The working directory and the swap file would go with the old mount.
	stale, fresh := vim(t, a, a.Path("changed"), "noswapfile | cd /"), vim(t, a, a.Path("unchanged"), "noswapfile | cd /")
	bed.Kill("dev1")
	require.NoError(t, os.RemoveAll(filepath.Join(a.State, "index")))
	b.Write("changed", "6\n")
	b.Wait()
	bed.Restart("dev1")
	bed.Sync()
	for _, editor := range []*session{stale, fresh} {
		editor.do("call append('$', 'mine')\nwrite!")
		editor.quit("quit")
	}
	settle(t, bed)
	copies := conflictCopies(t, b)
	require.Len(t, copies, 1)
	require.Equal(t, map[string]string{"changed": "6\n", copies[0]: "5\nmine\n", "unchanged": "5\nmine\n"}, contents(t, b))
}

func TestAnEditorThatSavesThroughReadWriteIsStaleUntilItReads(t *testing.T) {
	bed, a, b := pair(t)
	for _, name := range []string{"blind", "reloaded"} {
		a.Write(name, "five\n")
		bed.Sync()
		sh(t, b, "echo six > "+name)
		bed.Sync()
		sh(t, a, "cat "+name) // The kernel could now answer the editor's read by itself.
		file := open(t, a, name, os.O_RDWR)
		if name == "reloaded" {
			_, err := file.Read(make([]byte, 4))
			require.NoError(t, err)
		}
		require.NoError(t, file.Truncate(0))
		_, err := file.WriteAt([]byte("mine\n"), 0)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.Len(t, settle(t, bed), 3)
	require.Equal(t, "six\nmine\nmine", sh(t, b, "cat blind blind*conflict* reloaded"))
}
