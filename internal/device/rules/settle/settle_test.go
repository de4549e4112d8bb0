package settle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/timings"
	"vouch/internal/wire"
)

func TestWait(t *testing.T) {
	for name, c := range map[string]struct {
		Evidence
		want time.Duration
	}{
		"nothing is known":                    {Evidence{}, timings.LongStep},
		"rm at a prompt":                      {Evidence{Step: Clear, Knew: false, Job: seen.Over}, timings.ShortStep},
		"a program that read it and ended":    {Evidence{Step: Clear, Knew: true, Job: seen.Over}, timings.ShortStep},
		"rm in a script that goes on":         {Evidence{Step: Clear, Knew: false, Job: seen.Working}, timings.LongStep},
		"a downloader that awaits its server": {Evidence{Step: Clear, Knew: false, Job: seen.Resting}, timings.LongStep},
		"mv at a prompt":                      {Evidence{Step: Move, Knew: true, Job: seen.Over}, timings.ShortStep},
		"mv in a script that goes on":         {Evidence{Step: Move, Knew: false, Job: seen.Working}, timings.LongStep},
		"a file manager's rename":             {Evidence{Step: Move, Knew: false, Job: seen.Resting}, timings.ShortStep},
		"an editor's rename":                  {Evidence{Step: Move, Knew: true, Job: seen.Resting}, timings.LongStep},
		"a move to a backup, at rest":         {Evidence{Step: Aside, Knew: false, Job: seen.Resting}, timings.LongStep},
		"an editor's backup":                  {Evidence{Step: Backup, Knew: true, Job: seen.Resting}, timings.Rendering},
		"a script's":                          {Evidence{Step: Backup, Knew: false, Job: seen.Working}, timings.Scripted},
		"a file manager's":                    {Evidence{Step: Backup, Knew: false, Job: seen.Resting}, timings.LongStep},
		"that of a job that is over":          {Evidence{Step: Backup, Knew: true, Job: seen.Over}, timings.LongStep},
		"a rewrite in a script":               {Evidence{Step: Rewrite, Knew: false, Job: seen.Working}, timings.Scripted},
		"an editor's new file":                {Evidence{Step: Rewrite, Knew: false, Job: seen.Resting}, timings.LongStep},
		"a copy at a prompt":                  {Evidence{Step: Rewrite, Knew: false, Job: seen.Over}, timings.ShortStep},
		"tar that awaits its input":           {Evidence{Step: Unpack, Knew: false, Job: seen.Resting}, timings.Unpacking},
		"tar that has ended":                  {Evidence{Step: Unpack, Knew: false, Job: seen.Over}, timings.ShortStep},
		"a move to a backup at a prompt":      {Evidence{Step: Aside, Knew: false, Job: seen.Over}, timings.LongStep},
	} {
		if got := c.Wait(); got != c.want {
			t.Errorf("%s: waits %v, want %v", name, got, c.want)
		}
	}
}

func TestLooksDoubleUpToTheLongWait(t *testing.T) {
	var looks []time.Duration
	for waited := time.Duration(0); (Evidence{}).Left(waited) > 0; {
		waited += Evidence{}.Left(waited)
		looks = append(looks, waited/time.Millisecond)
	}
	if want := []time.Duration{20, 40, 80, 160, 320, 400}; !slices.Equal(looks, want) {
		t.Errorf("looks at %d ms, want %d", looks, want)
	}
	if over := (Evidence{Step: Clear, Job: seen.Over}); over.Left(0) != timings.ShortStep || over.Left(timings.ShortStep) != 0 {
		t.Error("a job that is over must wait just the short time")
	}
}

func TestOfMove(t *testing.T) {
	for want, names := range map[Step][]string{
		Backup: {"plan.dwg~", "plan.bak", "plan.bakup", "plan_old.dwg", "Backup of plan.dwg", ".plan.dwg"},
		Aside:  {"plan.dwg.1", "plan.dwg1", "~WRL0001.tmp", "5F3A9C00"},
		Move:   {"floor.dwg", "plan-2.dwg", "golden plan.dwg"},
	} {
		for _, name := range names {
			if got := OfMove(&wire.Place{Name: []byte("plan.dwg")}, &wire.Place{Name: []byte(name)}); got != want {
				t.Errorf("to %q: step %d, want %d", name, got, want)
			}
		}
	}
}

func TestTemporary(t *testing.T) {
	for _, name := range []string{"a.tmp", ".a.Xy12", "tmp_obj_1", "index.lock", "sedAb12Cd", "~$report.docx", "a.blend@"} {
		require.True(t, IsTemporary(name), name)
	}
	for _, name := range []string{"template.odt", "attempt.txt", "cover.psd", "sedan.png"} {
		require.False(t, IsTemporary(name), name)
	}
}

func TestTheWaitsOfABurstShareTheirWakeUps(t *testing.T) {
	for step, most := range map[Step]int{Unpack: 50, Clear: 200} {
		evidence, began, wakeUps := Evidence{Step: step}, time.Unix(1000, 0), map[time.Time]bool{}
		for file := range 1000 {
			made := began.Add(time.Duration(file) * 997 * time.Microsecond)
			for now := made; evidence.Left(now.Sub(made)) > 0; {
				now = evidence.Deadline(now, evidence.Left(now.Sub(made)))
				wakeUps[now.Truncate(100*time.Microsecond)] = true
			}
		}
		require.LessOrEqual(t, float64(len(wakeUps)), float64(most)*(evidence.Wait().Seconds()+1), step)
	}
}

func TestAllOfACopiersFilesSettleOnceOneFindsItGone(t *testing.T) {
	const gone, running = 1, 2
	now := time.Unix(1000, 0)
	file := func(copier seen.Process, left time.Duration) Wait {
		return Wait{Until: now.Add(left), Change: &Change{Evidence: Evidence{Step: Unpack}, Made: now.Add(-timings.ShortStep), Lineage: seen.Alone(copier)}}
	}
	waits := Waits[string]{"due": file(gone, 0), "later": file(gone, time.Second), "other": file(running, 0), "other later": file(running, time.Second)}
	jobs := seen.NewJobs(func(p seen.Process) (seen.ProcessInfo, bool) { return seen.ProcessInfo{}, p == running })
	due := waits.Due(now)
	due.AddFilesOf(due.EndedCopiers(jobs), waits)
	require.Equal(t, map[string]time.Duration{"due": 0, "later": 0, "other": timings.ShortStep}, due.Left(jobs, now))
}
