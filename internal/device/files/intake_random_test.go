package files_test

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// runs is some random programs that make many files. Its choices do not depend on whether there is an intake.
type runs struct {
	*mounted
	random      *rand.Rand
	colleague   *member
	directories []files.Node
	names       int
	wasKilled   bool
	shown       map[files.Node]files.Attr
	contested   map[files.Node]bool
	outcome     []string
}

// runner is one of them, which makes one call at each step.
type runner struct {
	*job
	shell, feeder *job
	steps         []func()
	last          func(to string) error // Renames its last file.
	isOver        bool
}

func (r *runs) oneIn(n int) bool { return r.random.IntN(n) == 0 }

func (r *runs) note(format string, args ...any) {
	r.outcome = append(r.outcome, fmt.Sprintf(format, args...))
}

func (r *runs) newRunner() *runner {
	p := &runner{shell: r.job(r.member, "sh")}
	shell := r.as(p.shell.id)
	if p.job = r.job(shell, []string{"tar", "python3", "cp", "render"}[r.random.IntN(4)]); r.oneIn(3) {
		p.feeder = r.job(shell, "gzip")
		producers.Store(p.id, p.feeder.id)
	}
	return p
}

func (r *runs) read(p files.Process, name string) {
	found, _, err := r.front.LookupFor(p, r.directories[0], name, false)
	require.NoError(r.t, err)
	h, err := r.front.OpenFile(p, found.Node, os.O_RDONLY)
	require.NoError(r.t, err)
	_, err = r.front.Read(r.t.Context(), h, make([]byte, 100), 0)
	require.NoError(r.t, err)
	r.front.Release(h)
}

// plan gives a runner the steps of its next file.
func (r *runs) plan(p *runner) {
	r.names++
	in, name := r.directories[r.random.IntN(len(r.directories))], fmt.Sprint("file", r.names)
	isContested := false
	switch r.random.IntN(60) {
	case 0, 1, 2, 3:
		made, err := r.front.Mkdir(in, name, 0o700)
		require.NoError(r.t, err)
		r.directories, r.shown[made.Node] = append(r.directories, made.Node), made
		return
	case 4:
		reader := []*job{p.job, p.shell, p.feeder}[r.random.IntN(3)]
		if name := []string{"input", "site.key"}[r.random.IntN(2)]; reader != nil {
			r.read(reader.id, name)
		}
	case 5:
		if p.last != nil {
			r.note("rename: %v", p.last(name+".moved"))
		}
	case 6, 7:
		name = []string{"site.key", "_SUCCESS", "error.log", name + ".key", name + ".tmp", "id_rsa", "credentials.json"}[r.random.IntN(7)]
	case 8:
		if in, isContested = r.directories[1], r.oneIn(2); isContested {
			r.colleague.write("old/"+name, "a colleague's")
		} else {
			r.colleague.write("old/beside "+name, "a colleague's")
		}
		synctest.Wait()
	case 9:
		_, err := r.front.Symlink(in, name, "input")
		require.NoError(r.t, err)
		return
	}
	attr, h, err := p.create(in, name, []int{os.O_WRONLY | os.O_EXCL, os.O_WRONLY | os.O_TRUNC, os.O_RDWR}[r.random.IntN(3)])
	if err != nil {
		require.ErrorIs(r.t, err, syscall.EEXIST)
		r.note("%s exists", name)
		return
	}
	size, ctx := int64(0), r.t.Context()
	step := func(do func() error) { p.steps = append(p.steps, func() { require.NoError(r.t, do()) }) }
	for range r.random.IntN(3) {
		data, offset := []byte(name), size
		if r.oneIn(100) {
			data = []byte(strings.Repeat(name, 40_000))
		} else if r.oneIn(100) {
			offset = 0
		}
		size = max(size, offset+int64(len(data)))
		step(func() error { return r.front.Write(ctx, p.id, h, data, offset) })
	}
	if p.feeder != nil && r.oneIn(30) { // Between two files, it would race the core's polls on either path.
		status := []finished.Status{finished.ExitedWith(0), finished.ExitedWith(1), finished.KilledBy(finished.Kill)}[r.random.IntN(3)]
		p.steps = append(p.steps, func() { p.feeder.end(status) })
	}
	if r.oneIn(100) {
		step(func() error { return r.front.Sync(h) })
	}
	change := vfs.Change{Mode: new(fs.FileMode(0o600)), Mtime: new(time.Unix(int64(r.names), 0))}
	setAttr := func() (err error) {
		r.shown[attr.Node], err = r.front.SetAttr(ctx, 0, attr.Node, change)
		return err
	}
	when, dies := r.random.IntN(3), r.oneIn(150)
	if when == 0 {
		step(setAttr)
	}
	step(func() (err error) {
		r.shown[attr.Node], err = r.front.GetAttr(attr.Node)
		if require.NoError(r.t, err); dies {
			defer r.front.Release(h)
			p.isOver, p.steps = true, nil
			return r.front.Flush(h, vfs.Closer{Process: p.id, Status: p.end(finished.KilledBy(finished.Kill))})
		}
		p.last = func(to string) error {
			p.last = nil
			delete(r.shown, attr.Node)
			return r.front.Rename(p.id, in, name, in, to, vfs.Replace)
		}
		return p.close(h)
	})
	if when == 1 {
		step(setAttr)
	}
	r.contested[attr.Node] = isContested
}

func (r *runs) end(p *runner, status finished.Status) {
	if !p.isOver {
		p.end(status)
	}
	if p.feeder != nil && (fate{process: p.feeder.id}).Status().State == finished.Running {
		p.feeder.end(finished.ExitedWith(0))
	}
	p.shell.end(finished.ExitedWith(0))
}

// play runs one or two programs at once, and may kill the client among their calls.
func (r *runs) play() {
	r.directories, r.shown = []files.Node{r.directory(""), r.directory("old")}, map[files.Node]files.Attr{}
	r.contested = map[files.Node]bool{}
	runners := []*runner{r.newRunner()}
	if r.oneIn(3) {
		runners = append(runners, r.newRunner())
	}
	kills := r.oneIn(2)
	for steps := 60 + r.random.IntN(120); steps > 0 || !kills && slices.ContainsFunc(runners, func(p *runner) bool { return len(p.steps) > 0 }); steps-- {
		if p := runners[r.random.IntN(len(runners))]; len(p.steps) > 0 {
			step := p.steps[0]
			p.steps = p.steps[1:]
			step()
		} else if !p.isOver && steps > 0 {
			r.plan(p)
		}
		time.Sleep(time.Duration(r.random.IntN(200))*time.Microsecond + 7) // Never at the instant of a timer.
	}
	if kills {
		r.wasKilled = true
		r.kill()
	}
	for _, p := range runners {
		r.end(p, []finished.Status{finished.ExitedWith(0), finished.ExitedWith(0), finished.ExitedWith(2), finished.KilledBy(finished.Interrupt)}[r.random.IntN(4)])
	}
	if kills {
		r.restart()
	} else {
		r.requireAsShown()
	}
	time.Sleep(time.Minute)
}

func (r *runs) requireAsShown() {
	for _, node := range r.directories[2:] {
		r.shown[node], _ = r.front.GetAttr(node)
	}
	require.NoError(r.t, r.front.AwaitWriters(r.t.Context()))
	for node, shown := range r.shown {
		if attr, err := r.GetAttr(node); err == nil && !r.contested[node] {
			attr.Digest, attr.Rebuilt, shown.Digest, shown.Rebuilt = 0, 0, 0, 0
			require.Equal(r.t, shown, attr)
		}
	}
}

// playRuns returns all that people could tell of what the programs did, and how many of their files had promised numbers.
func playRuns(t *testing.T, seed uint64, withIntake bool) (outcome []string, promised int64) {
	inBubble(t, func(t *testing.T, s *servers) {
		r := &runs{random: rand.New(rand.NewPCG(seed, 0)), mounted: mount(s.join("a"), withIntake), colleague: s.join("b")}
		r.write(".vouchignore", "/*.key\n")
		r.write("site.key", "a secret")
		r.write("input", "whole")
		r.mkdir("old")
		settle(r.member, r.colleague)
		r.tool("python3").open("input", os.O_WRONLY|os.O_APPEND).write(", and half").die()
		time.Sleep(time.Minute)
		r.play()
		r.play()
		r.wait()
		brief := func(text string) string { return fmt.Sprintf("%d %.20q", len(text), text) }
		times := map[string]int{}
		for _, v := range s.revisions() {
			name, _, _ := strings.Cut(string(v.Place.Name), " (")
			line := fmt.Sprintf("sent by %s: %s %v %s %q", v.Device, name, v.Deleted, brief(s.text(v.Content)), v.Doubt.GetReason())
			times[line]++
			r.note("%s, time %d", line, times[line])
		}
		for _, held := range r.Held().Files {
			if r.wasKilled && strings.Contains(held.Reason, "the device stopped") {
				held.Reason = "the device stopped"
			}
			r.note("held: %s: %s", held.Path, held.Reason)
		}
		for name, text := range r.tree() {
			attr, err := r.stat(name)
			require.NoError(t, err)
			name, _, _ = strings.Cut(name, " (")
			r.note("here: %s %s", name, brief(text))
			if !r.wasKilled {
				r.note("mode: %s %v %v", name, attr.Mode, attr.Mtime.Unix() < 1000)
			}
		}
		r.note("quarantined: %d", r.Status().Quarantined)
		outcome, promised = r.outcome, r.promised.Load()
	})
	return outcome, promised
}

func TestTheIntakeChangesNoRevisionHoldOrMark(t *testing.T) {
	var all atomic.Int64
	count := cmp.Or(*seeds, 30)
	t.Cleanup(func() { require.Greater(t, all.Load(), int64(15*count), "many files were answered early") })
	for i := range count + 1 {
		seed := *firstSeed + i
		if i == count {
			seed = 380 // An early answer's file and the core's own are judged together.
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			direct, _ := playRuns(t, seed, false)
			early, promised := playRuns(t, seed, true)
			all.Add(promised)
			require.Empty(t, slices.Concat(only("without the intake", direct, early), only("with it", early, direct)))
		})
	}
}

func only(label string, these, those []string) (lines []string) {
	for _, line := range these {
		if !slices.Contains(those, line) {
			lines = append(lines, label+": "+line)
		}
	}
	return lines
}
