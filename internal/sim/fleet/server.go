package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/disk"
	"vouch/internal/node"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/workload"
)

const (
	// rotBits is how many bits a rot event flips on each server.
	rotBits = 8
	// restartPause is how long a server that ended by itself stays down, as under a service manager.
	restartPause = time.Second
)

// server keeps one server's process running, except when the workload says otherwise.
type server struct {
	cluster.ServerPlan
	machine *machine
	home    string
	hits    []workload.Hit

	mu      sync.Mutex
	process *child.Process // Nil while it is meant to be down.
	events  map[workload.EventKind]int
	rotten  bool
	resting bool // It is slow, and between its turns.
}

func (s *server) data() string { return filepath.Join(s.home, "data") }

func (s *server) start() (err error) {
	args := []string{"server", filepath.Join(s.home, node.SettingsFile), "--supervised"}
	for _, hit := range s.hits {
		if hit.Kind == workload.Partition {
			args = append(args, "--partitionable")
		}
	}
	if s.process, err = child.Start(filepath.Join(s.home, "log"), nil, args...); err != nil {
		return err
	}
	s.machine.meter.watch(string(s.Role), s.Name, s.process.PID())
	go s.revive(s.process)
	return nil
}

// revive restarts a server that ends unbidden. Only rot is a good reason to.
func (s *server) revive(process *child.Process) {
	<-process.Exited
	time.Sleep(restartPause)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process != process {
		return
	}
	if !s.rotten {
		s.machine.crashed(fmt.Errorf("%s ended though the run did not tell it to: %w", s.Name, process.Ending()))
	}
	s.process = nil
	if err := s.apply(); err != nil {
		s.machine.crashed(err)
	}
}

func (s *server) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process != nil {
		s.process.Kill()
		s.process = nil
	}
}

// apply makes the process's state match the events in force.
func (s *server) apply() error {
	down := s.events[workload.Kill]+s.events[workload.Wipe] > 0
	if down && s.process != nil {
		s.process.Kill()
		s.process = nil
	}
	if s.events[workload.Wipe] > 0 {
		return os.RemoveAll(s.data())
	} else if down {
		return nil
	}
	if s.process == nil {
		if err := s.start(); err != nil {
			return err
		}
	}
	_, _ = s.process.In.Write([]byte{byte(min(s.events[workload.Partition], 1))}) // revive sees to a dead one.
	s.signal()
	return nil
}

func (s *server) signal() {
	switch {
	case s.process == nil:
	case s.resting || s.events[workload.Pause] > 0:
		s.process.Signal(syscall.SIGSTOP)
	default:
		s.process.Signal(syscall.SIGCONT)
	}
}

// limpUntil is sleepUntil, during which a slow server takes its turns.
func (s *server) limpUntil(ctx context.Context, at time.Duration) bool {
	if s.events[workload.Slow] > 0 { // Only this goroutine changes events.
		s.machine.limp(ctx, serverTurn, at, func(resting bool) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.resting = resting
			s.signal()
		})
	}
	return s.machine.sleepUntil(ctx, at)
}

// suffer plays the server's events.
func (s *server) suffer(ctx context.Context) error {
	for _, step := range timeline(s.hits) {
		if !s.limpUntil(ctx, step.at) {
			break
		}
		if err := s.take(step); err != nil {
			return fmt.Errorf("%s %s: %w", step.Kind, s.Name, err)
		}
	}
	return nil
}

func (s *server) take(step step) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if step.ends {
		s.events[step.Kind]--
		return s.apply()
	}
	s.machine.injected()
	if s.events[step.Kind]++; step.Kind == workload.Rot {
		s.rotten = true
		return s.rot(uint64(s.machine.Plan.Seed) + uint64(step.Number))
	}
	return s.apply()
}

// rot flips bits anywhere in the server's data, while it runs. A gateway has none.
func (s *server) rot(seed uint64) error {
	data, err := disk.Open(s.data())
	if err != nil {
		return err
	}
	defer data.Close()
	medium := faultdisk.New(data, seed)
	for range rotBits {
		_, err := medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: ".", Offset: faultdisk.Anywhere})
		if err != nil && !errors.Is(err, faultdisk.ErrNothingToDamage) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
