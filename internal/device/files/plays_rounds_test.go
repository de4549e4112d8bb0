package files_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// In these plays the colleague's steps are drawn too, and the two take turns: theirs|mine|theirs|mine and so on.
// The program has read every name that the colleague uses. Its device may go offline for a turn, or be killed.

var (
	sharedNames = strings.Fields("d/A d/A d/A d/B e/A e/B")
	sharedSteps = []string{"x d e", "mv d g;mv e d;mv g e", "sl e l.tmp;mv l.tmp l", "rm l;s;sl d l", "s", "s"}
)

func drawTheirSteps(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var steps []string
	for range 1 + random.IntN(4) {
		switch name := pick(sharedNames...); pick("w", "w", "w", "by rename", "anew", "mv", "x", "other") {
		case "w":
			steps = append(steps, "w "+name)
		case "by rename":
			steps = append(steps, "w "+name+".new", "mv "+name+".new "+name)
		case "anew":
			steps = append(steps, "rm "+name, "s", "w "+name)
		case "mv":
			steps = append(steps, "mv "+name+" "+pick(sharedNames...))
		case "x":
			steps = append(steps, "x "+name+" "+pick(sharedNames...))
		default:
			steps = append(steps, pick(sharedSteps...))
		}
	}
	return strings.Join(steps, ";")
}

// drawTurns begins each of the program's with a step, if one is given.
func drawTurns(random *rand.Rand, first string) string {
	var turns []string
	for range 1 + random.IntN(3) {
		trouble := []string{"", "", "offline;", "kill;"}[random.IntN(4)]
		turns = append(turns, drawTheirSteps(random), trouble+first+drawSteps(random))
	}
	return strings.Join(turns, "|")
}

// turns knows which of the colleague's texts must still be there.
type turns struct {
	a, b    *member
	program files.Process
	owed    map[string]bool
	takenIn map[string]int // The turn in which the program first moved or deleted it.
}

// theirs owes what the colleague writes, until they destroy it themselves. A backup of it may then go too.
func (p *turns) theirs(turn int, steps []string) {
	before := contents(p.b.tree())
	for i, step := range steps {
		text := fmt.Sprintf("their step %d of turn %d", i, turn)
		_, _ = p.b.step(step, text)
		p.owed[text] = true
	}
	synctest.Wait() // A walk must not race sync.
	left := p.b.tree()
	maps.DeleteFunc(left, func(name, _ string) bool { return strings.HasSuffix(name, ".new") }) // Its rename failed.
	after := contents(left)
	maps.DeleteFunc(p.owed, func(text string, _ bool) bool { return count(after, text) < max(1, count(before, text)) })
}

// mine frees what the program reads, and what it takes away again after that has come back.
func (p *turns) mine(turn int, steps []string) {
	for i, step := range steps {
		switch words := strings.Fields(step); words[0] {
		case "offline":
			p.a.disconnect()
			defer p.a.connect()
		case "kill":
			p.a.kill()
			p.a.comeBack()
		case "reread":
			p.reread()
		case "rm", "mv", "x":
			p.take(turn, p.a.resolve(words[1], false))
			fallthrough
		default:
			text, _ := p.a.as(p.program).step(step, fmt.Sprintf("my step %d of turn %d", i, turn))
			delete(p.owed, text)
		}
	}
}

func (p *turns) reread() {
	synctest.Wait()
	for _, name := range slices.Sorted(maps.Keys(p.a.tree())) {
		text, _ := p.a.as(p.program).step("r "+name, "")
		delete(p.owed, text)
	}
}

func (p *turns) take(turn int, top string) {
	synctest.Wait()
	for name, text := range p.a.tree() {
		if strings.HasPrefix(name+"/", top+"/") {
			if p.takenIn[text] = cmp.Or(p.takenIn[text], turn); p.takenIn[text] < turn {
				delete(p.owed, text)
			}
		}
	}
}

func count(texts []string, text string) int {
	return len(slices.DeleteFunc(slices.Clone(texts), func(other string) bool { return other != text }))
}

// requireTurnsKeepUnread also wants no conflict and nothing undone if the program reads all again before its turns.
func requireTurnsKeepUnread(t *testing.T, s *servers, play string) {
	t.Helper()
	p := turns{a: s.join("a"), b: s.join("b"), program: newEditor(), owed: map[string]bool{}, takenIn: map[string]int{}}
	p.b.play(setting + ";w e/B")
	settle(p.b, p.a)
	p.reread()
	for turn, steps := range strings.Split(play, "|") {
		[]func(int, []string){p.theirs, p.mine}[turn%2](turn, strings.FieldsFunc(steps, func(r rune) bool { return r == ';' }))
		synctest.Wait()
		shown := []*member{p.b, p.a}[turn%2].tree()
		time.Sleep(time.Minute)
		got := requireSame(p.a, p.b)
		require.Subset(t, contents(got), slices.Collect(maps.Keys(p.owed)), "%s left %v", play, got)
		if turn%2 == 0 || strings.Contains(steps, "reread") {
			require.Equal(t, shown, got, "%s left turn %d changed", play, turn)
		}
	}
}

func TestRandomTurnsDestroyNothingUnread(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		requireTurnsKeepUnread(t, s, drawTurns(random, ""))
	})
}

func TestRandomTurnsOfAProgramThatRereadsEndAsOnADisk(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		requireTurnsKeepUnread(t, s, drawTurns(random, "reread;"))
	})
}
