package apps

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestAJobDeletesOnlyWhatItHasCopiedWhereverItHasMovedThat(t *testing.T) {
	bed, a, b := pair(t)
	jobs := []struct {
		before, after string
		isKept        bool
	}{
		{`cp -a $d $d.new`, `mv $d $d.old; mv $d.new $d; rm -r $d.old`, true},
		{`tar cf $OUTSIDE/$d.tar $d`, `mv $d $d-done; rm -r $d-done`, true},
		{`cp $d/page $OUTSIDE/$d`, `mv $d/page $d/done; rm $d/done`, true},
		{`cp -a $d $OUTSIDE/$d`, `cp -a $d $OUTSIDE/$d-again; mv $d $d-done; rm -r $d-done`, false},
		{`tar cf $OUTSIDE/$d.tar $d`, `cat $d/page | gzip >$d/page.gz; rm $d/page`, false},
		{`tail -n 1 $d/page | grep -q END || true`, `mv $d/page $d/job; gzip -k $d/job; rm $d/job`, false},
		{`cp $d/page $OUTSIDE/$d`, `mv $d/page $d/job; gzip -k $d/job; rm $d/job`, false},
		{`true`, `mv $d $d-done; rm -r $d-done`, false},
		{`cp -a $d $OUTSIDE/$d`, `rm -r $d`, true}, // The shell becomes this command.
	}
	var before, after string
	for i, job := range jobs {
		sh(t, a, fmt.Sprintf("mkdir d%d; echo first >d%[1]d/page", i))
		before += fmt.Sprintf("d=d%d; %s; ", i, job.before)
		after += fmt.Sprintf("; d=d%d; %s", i, job.after)
	}
	bed.Sync()
	script := shell(t, a.Path("."), before+"echo; read"+after)
	goOn, err := script.StdinPipe()
	require.NoError(t, err)
	said, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	_, err = said.Read(make([]byte, 1))
	require.NoError(t, err)
	bed.Sync()
	sh(t, b, `for d in d?; do echo "theirs in $d" >>$d/page; done`)
	bed.Sync()
	_, err = goOn.Write([]byte("\n"))
	require.NoError(t, err)
	require.NoError(t, script.Wait())
	bed.Sync()
	left := sh(t, b, "grep -rh --exclude=*.gz theirs . || true")
	for i, job := range jobs {
		isKept := strings.Contains(left, fmt.Sprint("theirs in d", i))
		if testbed.AsUser() && isKept && strings.HasPrefix(job.after, "cat ") {
			known.Fails(t, "came back", errors.New("a file that a hidden pipeline had read came back"))
			continue
		}
		assert.Equal(t, job.isKept, isKept, job)
	}
}

func TestARenumberedDirectoryIsNotTakenForOneThatIsSwappedOut(t *testing.T) {
	bed, a, b := pair(t)
	const renumber = "mv 20 30; mv 10 20; "
	jobs := map[string]string{
		"deleted":    renumber + "rm 30/x",
		"inside":     renumber + "cd 30; rm x",
		"compressed": renumber + "gzip 30/x",
		"moved":      renumber + "mv 30/x $OUTSIDE",
		"traded":     renumber + "mv 30 10; rm 10/x",
		"several":    renumber + "rm 30/x 30/y",
		"swapped":    renumber + "rm -r 30",
		"emptied":    renumber + "rm 30/*; rmdir 30",
	}
	for name := range jobs {
		sh(t, a, "mkdir "+name+"; cd "+name+"; mkdir 20 10; echo mine | tee 20/scene >10/scene")
	}
	bed.Sync()
	sh(t, b, "for d in */20; do echo theirs >$d/x; echo theirs too >$d/y; done")
	bed.Sync()
	for name, job := range jobs {
		sh(t, a, "cd "+name+"; "+job)
	}
	bed.Sync()
	kept := strings.Fields(sh(t, b, "find * -name x | cut -d/ -f1 | sort"))
	var fault error
	if i := slices.Index(kept, "several"); i >= 0 {
		kept, fault = slices.Delete(kept, i, i+1), errors.New("files that were deleted together came back")
	}
	require.Equal(t, []string{"emptied", "swapped"}, kept)
	known.Fails(t, "came back", fault)
}
