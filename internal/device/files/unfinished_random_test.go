package files_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
)

func TestNoByteOfAnUnfinishedSaveIsInARevisionWhereverItIsMoved(t *testing.T) {
	const half = "HALF"
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		directory := func() string { return pick(random, "d", "e", "f.tmp", "d/e") }
		name := func() string { return pick(random, "", directory()+"/") + pick(random, "p", "q", "r.tmp") }
		isFollowed := func(name string) bool { // What is made from a held file is not, through ordinary names that are ignored.
			listed, _ := a.Ignored("shared/" + name)
			return len(listed) == 0 || strings.Contains(name, ".tmp")
		}
		for step := range 80 {
			p, text, from, to := a.program(), fmt.Sprintf("<%d>", step), name(), name()
			kind := random.IntN(20)
			if *trace {
				t.Log(step, kind, from, to)
			}
			switch kind {
			case 0, 1, 2, 3, 4, 5:
				f, err := p.tryOpen(to, pick(random, overwrite, os.O_RDWR|os.O_CREATE, os.O_WRONLY|os.O_CREATE|os.O_APPEND))
				if err != nil {
					continue
				}
				if f.atEnd(); kind < 3 {
					f.write(text).closeAndExit(0)
					break
				}
				f.write(text + half)
				pick(random, func() {}, func() { _ = a.tryRename(to, from, files.Replace) }, func() { _ = a.tryLink(to, from) },
					func() { _ = a.tryRename(directory(), directory(), files.Replace) })()
				pick(random, f.die, func() { f.closeAndExit(1) }, a.crash, a.startAgain)()
			case 6, 7:
				if read, _ := p.tryRead(from); read != "" && isFollowed(from) {
					if f, err := p.tryOpen(to, overwrite); err == nil && isFollowed(to) {
						f.write(text + read).close()
					} else if err == nil {
						f.close()
					}
				}
				p.exit()
			case 8:
				_ = p.tryRename(from, to, pick(random, files.Replace, files.Exchange))
			case 9:
				_ = p.tryLink(from, to)
			case 10, 11:
				_ = pick(random, a, b).tryMkdir(directory())
			case 12, 13:
				_ = pick(random, a, b).tryRename(directory(), directory(), pick(random, files.Replace, files.Exchange))
			case 14:
				_ = pick(random, a, b).tryRemoveAll(pick(random, from, directory()))
			case 15:
				_ = a.Discard("shared/" + from)
			case 16:
				b.tryWrite(to, text)
			case 17:
				b.tryWrite(rulesName, pick(random, "other\n", "*.tmp\n", "e/\n", "q\n"))
			case 18:
				pick(random, a.startAgain, a.crash, a.disconnect, func() { a.cutPower(faultdisk.LoseSome); a.comeBack() })()
			case 19:
				a.connect()
			}
			time.Sleep(time.Duration(10+random.IntN(600)) * time.Millisecond)
			require.NoError(t, a.Audit())
			require.NotContains(t, strings.Join(s.story(), " "), half, "step %d, of kind %d", step, kind)
		}
		a.connect()
		time.Sleep(time.Minute)
		require.NotContains(t, strings.Join(s.story(), " "), half)
	})
}

// halfJobs are jobs of several programs. Each leaves HALF only where it is no finished save.
var halfJobs = []func(a *member, random *rand.Rand, from, to string){
	func(a *member, random *rand.Rand, _, to string) { // A pipeline's producer dies.
		producer, writer := a.program(), a.program()
		producers.Store(writer.process, producer.process)
		f := writer.open(to, overwrite).write("HALF")
		fates.Store(producer.process, pick(random, finished.KilledBy(finished.Kill), finished.ExitedWith(1)))
		if random.IntN(2) == 0 {
			f.sync()
		}
		f.closeAndExit(0)
	},
	func(a *member, random *rand.Rand, _, to string) { // An idle child has the last save's file while the next is cut off.
		parent, child := a.program(), a.program()
		inherited := parent.open(to, overwrite).write("whole").sync().closeDuplicate()
		parent.exit()
		time.Sleep(pick(random, 0, time.Second))
		next := a.program().open(to, pick(random, overwrite, os.O_WRONLY|os.O_CREATE|os.O_APPEND)).write("HALF")
		time.Sleep(pick(random, 0, time.Second))
		steps := []func(){next.die, func() { inherited.end(files.Closer{Process: child.process}) }}
		for _, i := range random.Perm(len(steps)) {
			steps[i]()
		}
	},
	func(a *member, random *rand.Rand, _, to string) { // A downloader sleeps before it tries again.
		wget := a.tool("wget")
		wget.write(to, "HALF")
		time.Sleep(pick(random, 0, 3*time.Second))
		fates.Store(wget.process, finished.ExitedWith(4))
	},
	func(a *member, random *rand.Rand, from, to string) { // A copier is cut off in its second file.
		tar := a.tool("tar")
		tar.write(from, "whole")
		f := tar.open(to, overwrite).write("HALF")
		pick(random, f.die, func() { f.closeAndExit(2) }, a.crash)()
		ended.Store(tar.process, true)
	},
	func(a *member, random *rand.Rand, from, to string) { // A converter closes its input before it writes.
		p := a.program()
		if read, _ := p.tryRead(from); read != "" {
			time.Sleep(pick(random, 0, time.Second))
			p.open(to+".new", overwrite).write("from " + read).closeAndExit(0)
			a.rename(to+".new", to)
		}
	},
	func(a *member, _ *rand.Rand, from, _ string) { // A stash is made, and brought back.
		if read, _ := a.tool("git").tryRead(from); read != "" {
			a.remove(from)
			time.Sleep(time.Second)
			a.tool("git").open(from, overwrite).write(read).closeAndExit(0)
		}
	},
}

func TestNoByteOfAnUnfinishedSaveIsInARevisionWhateverItsJobDoes(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		name := func() string { return pick(random, "p", "q", "r", "s.tmp") }
		for step := range 50 {
			text, from, to, kind := fmt.Sprintf("<%d>", step), name(), name(), random.IntN(len(halfJobs)+7)-len(halfJobs)
			if *trace {
				t.Log(step, kind, from, to)
			}
			switch kind {
			case 0:
				a.program().open(to, overwrite).write(text).closeAndExit(0)
			case 1:
				_ = a.tryRename(from, to, pick(random, files.Replace, files.Exchange))
			case 2:
				_ = pick(random, a, b).tryRemoveAll(to)
			case 3:
				_ = a.Discard("shared/" + to)
			case 4:
				b.tryWrite(to, text)
			case 5:
				pick(random, a.startAgain, a.crash, a.disconnect, func() { a.cutPower(faultdisk.LoseSome); a.comeBack() })()
			case 6:
				a.connect()
			default:
				halfJobs[kind+len(halfJobs)](a, random, from, to)
			}
			time.Sleep(time.Duration(10+random.IntN(600)) * time.Millisecond)
			require.NoError(t, a.Audit())
			require.NotContains(t, strings.Join(s.story(), " "), "HALF", "step %d, of kind %d", step, kind)
		}
		a.connect()
		time.Sleep(time.Minute)
		require.NotContains(t, strings.Join(s.story(), " "), "HALF")
	})
}
