package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"vouch/internal/clock"
)

const (
	// profilesDir, in each machine's directory, gets the profiles of its servers and load processes.
	profilesDir     = "profiles"
	profileInterval = 15 * time.Second
	profileLasts    = 5 * time.Second
)

// profiler returns a process's goroutines as they are, and then where its processor time goes.
type profiler func(context.Context) (goroutines, cpu []byte, _ error)

// profile keeps a process's profiles, each named for its second of the run, until ctx ends.
func (p *part) profile(ctx context.Context, dir, name string, take profiler) {
	dir = filepath.Join(dir, profilesDir)
	for at := time.Duration(0); p.Profile && p.sleepUntil(ctx, at); {
		if goroutines, cpu, err := take(context.WithoutCancel(ctx)); err == nil { // A server may be down.
			path := filepath.Join(dir, fmt.Sprintf("%s-%03.0f.", name, at.Seconds()))
			err = errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(path+"goroutines", goroutines, 0o600), os.WriteFile(path+"cpu", cpu, 0o600))
			if err != nil {
				p.warn("no more profiles of " + name + ": " + err.Error())
				return
			}
		}
		at = max(at, p.recorder.Now().Sub(p.start)).Truncate(profileInterval) + profileInterval
	}
}

func (s *server) profile(ctx context.Context) (goroutines, cpu []byte, err error) {
	if goroutines, err = s.ask(ctx, "/debug/pprof/goroutine", 0); err == nil {
		cpu, err = s.ask(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", profileLasts.Seconds()), profileLasts)
	}
	return goroutines, cpu, err
}

func profileSelf(ctx context.Context) (_, _ []byte, _ error) {
	var goroutines, cpu bytes.Buffer
	err := errors.Join(pprof.Lookup("goroutine").WriteTo(&goroutines, 0), pprof.StartCPUProfile(&cpu))
	clock.Sleep(ctx, profileLasts)
	pprof.StopCPUProfile()
	return goroutines.Bytes(), cpu.Bytes(), err
}
