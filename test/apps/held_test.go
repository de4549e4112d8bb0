package apps

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

const killedAppend = `(sh -c 'exec >>farm.log; printf half; kill -KILL $$' || true) 2>/dev/null`

func TestWaitNamesWhatItDoesNotWaitFor(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("farm.log", "day 1\n")
	bed.Sync()
	require.Empty(t, a.Run("wait").Stderr)
	sh(t, a, killedAppend)
	sh(t, b, "echo day 2 >> farm.log")
	bed.Sync()
	waited := a.Run("wait")
	waited.Fails(3, "shared/farm.log: held, because")
	require.Empty(t, waited.Stdout)
	b.Run("wait").OK()
	require.Contains(t, waited.Stderr, "shared/farm.log: a newer revision is waiting")
}

func TestARevisionThatAnAppendReleasedIsMarked(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("farm.log", "day 1\n")
	need(t, "perl")
	sh(t, a, `(perl -e 'syswrite STDOUT, "half"; kill KILL, $$' >>farm.log || true) 2>/dev/null`)
	bed.Sync()
	require.Equal(t, 1, a.Status().Held)
	sh(t, a, `perl -le 'print "day 2"' >>farm.log; echo day 3 >> farm.log`)
	bed.Sync()
	require.Equal(t, "day 1\nhalfday 2\nday 3\n", b.Read("farm.log"))
	require.True(t, reports(a, "farm.log: it was unfinished"))
	for _, d := range []testbed.Device{a, b} {
		var log []struct{ Resumed bool }
		d.Run("log", d.Path("farm.log"), "--json").JSON(&log)
		require.Equal(t, []struct{ Resumed bool }{{false}, {true}, {false}}, log)
		require.Contains(t, d.Run("log", d.Path("farm.log")).OK(), "resumed")
	}
}
