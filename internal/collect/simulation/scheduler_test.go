//go:build !race

package simulation

import (
	"errors"
	"fmt"
	"hash"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

const stepTime = 10 * time.Millisecond

// scheduler runs one actor at a time, from one yield to its next.
type scheduler struct {
	random   *rand.Rand
	step     int
	stormy   bool // Actors get paused, and messages lost.
	mildness int  // The higher, the rarer those are.
	actors   []*actor
	current  *actor
	trace    hash.Hash64
}

type actor struct {
	owner  string
	wakes  int
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

var (
	errKilled = errors.New("killed")
	errLost   = errors.New("no answer")
)

func newScheduler(seed uint64) *scheduler {
	return &scheduler{random: rand.New(rand.NewPCG(seed, 0)), trace: fnv.New64a()}
}

func (s *scheduler) now() time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(s.step) * stepTime)
}

func (s *scheduler) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *scheduler) record(what ...any) { fmt.Fprintln(s.trace, s.step, what) }

func (s *scheduler) spawn(owner string, life func()) {
	a := &actor{owner: owner, wakes: s.step}
	a.resume, a.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errKilled) {
				panic(cause)
			}
		}()
		a.yield = yield
		life()
	})
	s.actors = append(s.actors, a)
}

func (s *scheduler) kill(doomed func(owner string) bool) {
	s.actors = slices.DeleteFunc(s.actors, func(a *actor) bool {
		if doomed(a.owner) {
			a.stop()
		}
		return doomed(a.owner)
	})
}

// sleep yields for up to so many steps.
func (s *scheduler) sleep(steps int) {
	a := s.current
	a.wakes = s.step + 1 + s.random.IntN(steps)
	if !a.yield(struct{}{}) {
		panic(errKilled)
	}
}

// travel is one way across the network. In a storm it is sometimes a pause
// long enough for whole collections and commits to pass.
func (s *scheduler) travel() {
	switch {
	case s.stormy && s.oneIn(60*(1+s.mildness)):
		s.sleep(1500)
	case s.stormy && s.oneIn(8*(1+s.mildness)):
		s.sleep(100)
	default:
		s.sleep(2)
	}
}

// tick runs the actors that are due, in random order, calling check after each.
func (s *scheduler) tick(check func()) {
	s.step++
	due := slices.DeleteFunc(slices.Clone(s.actors), func(a *actor) bool { return a.wakes > s.step })
	s.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	for _, a := range due {
		s.current = a
		if _, alive := a.resume(); !alive {
			s.actors = slices.DeleteFunc(s.actors, func(other *actor) bool { return other == a })
		}
		check()
	}
}

// call carries a request and its reply. The request is an actor of its own, so
// it may arrive long after its sender has given up or died.
func call[Reply any](s *scheduler, serve func() (Reply, error)) (Reply, error) {
	var reply, none Reply
	var err error
	caller, answered, waits := s.current, false, !s.stormy || !s.oneIn(40*(1+s.mildness))
	s.spawn("network", func() {
		if s.travel(); !waits {
			s.sleep(1000)
		}
		reply, err = serve()
		s.travel()
		if answered = true; waits {
			caller.wakes = s.step
		}
	})
	if !waits {
		s.sleep(50)
		return none, errLost
	}
	for !answered {
		s.sleep(1 << 30)
	}
	return reply, err
}
