package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// playOffice plays the stories over and over, at least once each, on devices
// that nothing befalls but the servers' faults.
func (a *agent) playOffice(ctx context.Context) error {
	program := a.node.Argv[0]
	var running []*process
	defer func() {
		for _, p := range running {
			p.stop(syscall.SIGTERM)
		}
	}()
	stage := story.Stage{
		Record: a.rec,
		Run:    func(args ...string) ([]byte, error) { return vouch(ctx, program, args...) },
		Admin:  func(args ...string) (string, error) { return a.admin(ctx, args...) },
		Enrol: func(name string, folders ...string) (story.Device, error) {
			node := NewDevice(program, name, a.layout.Data, a.node.Mount)
			p := a.newProcess(node)
			running = append(running, p)
			device := story.Device{Name: name, State: node.State, Mount: node.Mount}
			device.Stop = func() { p.stop(syscall.SIGTERM) }
			device.Kill = func() { p.stop(syscall.SIGKILL) }
			device.Start = func() error {
				return errors.Join(p.start(), eventually(ctx, name, func() error {
					_, err := os.Stat(filepath.Join(node.Mount, folders[0]))
					return err
				}))
			}
			return device, errors.Join(a.enrol(ctx, node, folders...), device.Start())
		},
	}
	ann, annErr := stage.Enrol("ann", story.Folders...)
	bob, bobErr := stage.Enrol("bob", story.Folders...)
	if err := errors.Join(annErr, bobErr); err != nil {
		return err
	}
	sleep(ctx, time.Until(a.Start))
	for n := 0; (n < len(story.All) || time.Since(a.Start) < a.Duration) && ctx.Err() == nil; n++ {
		stage.Play(story.All[(n+int(a.Seed%64))%len(story.All)], fmt.Sprint("story", n), ann, bob)
	}
	stage.Play(story.Last, "last", ann, bob)
	e := record.Event{Start: time.Now(), Final: &record.Final{}}
	var err error
	e.Final.Stories, err = story.List(bob.Mount)
	a.rec.Finish(e, err)
	return err
}
