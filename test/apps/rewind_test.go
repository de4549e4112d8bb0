package apps

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// moment is a time with no save near it, even allowing for a commit's journey.
func moment() string {
	time.Sleep(time.Second)
	defer time.Sleep(10 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

func undoDev2(d testbed.Device, to string, flags ...string) testbed.Result {
	return d.Run(append([]string{"rewind", "shared", "--to", to, "--device", "dev2"}, flags...)...)
}

func TestRewindNamesWhatAColleagueBuiltOn(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "echo good | tee plain built-on")
	bed.Sync()
	before := moment()
	sh(t, b, "echo junk | tee plain built-on")
	bed.Sync()
	sh(t, a, "echo more >> built-on")
	for range 2 {
		result := undoDev2(a, before, "--yes")
		result.Fails(1, "1 file may still hold what was to be undone")
		require.Regexp(t, `leave \(dev1 saved it .*shared/built-on`, result.Stdout)
		require.NotContains(t, result.Stderr, "Nothing to undo")
		require.Equal(t, map[string]string{"plain": "good\n", "built-on": "junk\nmore\n"}, contents(t, a))
	}
	var rows []struct{ Path, Change, Left string }
	undoDev2(a, before, "--dry-run", "--json").JSON(&rows)
	require.Len(t, rows, 1)
	require.Contains(t, rows[0].Left, "dev1")
}

func TestASecondRewindGoesFurtherBack(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("f", "good")
	bed.Sync()
	before := moment()
	sh(t, b, "echo junk | tee f ransom")
	bed.Sync()
	between := moment()
	sh(t, b, "rm f ransom")
	bed.Sync()
	undoDev2(a, between, "--yes").OK()
	require.Equal(t, map[string]string{"f": "junk\n", "ransom": "junk\n"}, contents(t, a))
	undoDev2(a, before, "--yes").OK()
	require.Equal(t, map[string]string{"f": "good"}, contents(t, a))
	require.Contains(t, undoDev2(a, before, "--yes").Stderr, "Nothing to undo")
}

func TestAnOfflineDayIsRewoundToNoon(t *testing.T) {
	bed, a, b := pair(t)
	b.Write("scene", "yesterday")
	bed.Sync()
	offline(b)
	b.Write("scene", "morning")
	time.Sleep(3 * time.Second)
	noon := moment()
	b.Write("scene", "junk")
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	eventually(t, "the device is back", func() bool { return b.Run("resume").Code == 0 })
	bed.Sync()
	undoDev2(a, noon, "--yes").OK()
	require.Equal(t, "morning", a.Read("scene"))
}

func TestRewindRefusesADeviceThatDoesNotExist(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("f", "work")
	bed.Sync()
	for _, name := range []string{"dev9", "dev1 ", "Dev1", " ", "dev1\x01"} {
		a.Run("rewind", "shared", "--to", "1h", "--device", name, "--yes").Fails(1, "no such device")
	}
	a.Run("rewind", "shared", "--to", "1h", "--device", "", "--yes").Fails(2, "empty")
	require.Contains(t, undoDev2(a, "1h", "--yes").Stderr, "Nothing to undo")
	require.Equal(t, "work", a.Read("f"))
}
