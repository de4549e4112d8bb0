package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// office is the agent of the stories' devices.
type office struct {
	*agent
	running []*process
}

// playOffice plays the stories over and over, at least once each, on devices
// that nothing befalls but the servers' faults. A long run also plays those aside, and those that need a cluster of their own.
func (a *agent) playOffice(ctx context.Context) error {
	o := &office{agent: a}
	defer o.close()
	stage := o.stage(ctx)
	ann, bob, err := cast(stage)
	if err != nil {
		return err
	}
	if a.Vault {
		if err := a.makeVault(stage); err != nil {
			return err
		}
	}
	sleep(ctx, time.Until(a.Start))
	var beside, lasting sync.WaitGroup // The other devices do not wait for the second, which may outlast their patience.
	var branchErr, asideErr, vastErr, waysErr error
	beside.Go(func() { waysErr = a.playWays(ctx) })
	if a.Long() {
		lasting.Go(func() { branchErr = a.playBranch(ctx) })
		beside.Go(func() { asideErr = a.playAside(ctx, "aside", a.Duration/2, story.Aside...) })
	}
	if a.Vast {
		lasting.Go(func() { vastErr = a.playAside(ctx, "vast", time.Second, story.Vast) })
	}
	for n := 0; (n < len(story.All) || time.Since(a.Start) < a.Duration) && ctx.Err() == nil; n++ {
		stage.Play(story.All[(n+int(a.Seed%64))%len(story.All)], fmt.Sprint("story", n), ann, bob)
	}
	beside.Wait()
	stage.Play(story.Last, "last", ann, bob)
	e := record.Event{Start: time.Now(), Final: &record.Final{}}
	e.Final.Stories, err = story.List(bob.Mount)
	a.rec.Finish(e, err)
	if lasting.Wait(); a.Vault { // It takes the branch's ports.
		err = errors.Join(err, a.playRehearsal(ctx, stage))
	}
	return errors.Join(err, branchErr, asideErr, vastErr, waysErr)
}

func cast(stage story.Stage) (ann, bob story.Device, err error) {
	ann, annErr := stage.Enrol("ann", story.Folders...)
	bob, bobErr := stage.Enrol("bob", story.Folders...)
	return ann, bob, errors.Join(annErr, bobErr)
}

func (o *office) stage(ctx context.Context) story.Stage {
	program := o.node.Argv[0]
	return story.Stage{
		Record:   o.rec,
		AdminDir: o.layout.Admin,
		Folder:   story.Folders[0],
		Run:      func(args ...string) ([]byte, error) { return vouch(ctx, program, args...) },
		Admin:    func(args ...string) (string, error) { return o.admin(ctx, args...) },
		Enrol: func(name string, folders ...string) (story.Device, error) {
			node := NewDevice(program, name, o.layout.Data, o.node.Mount)
			p := o.keep(node)
			device := story.Device{Name: name, State: node.State, Mount: node.Mount}
			device.Stop = func() { p.stop(syscall.SIGTERM) }
			device.Kill = func() { p.stop(syscall.SIGKILL) }
			isServed := func() error { return served(filepath.Join(node.Mount, folders[0])) }
			device.Start = func() error { return errors.Join(p.start(), eventually(ctx, name, isServed)) }
			device.StartResumed = func() error {
				return errors.Join(p.start(), eventually(ctx, name, func() error {
					_, err := vouch(ctx, program, "resume", "--state", node.State)
					return errors.Join(err, isServed())
				}))
			}
			return device, errors.Join(o.enrol(ctx, node, folders...), device.Start())
		},
	}
}

// keep gives a node a process that ends with the office.
func (o *office) keep(node Node) *process {
	p := o.newProcess(node)
	o.running = append(o.running, p)
	return p
}

func (o *office) close() {
	for _, p := range slices.Backward(o.running) {
		p.stop(syscall.SIGTERM)
	}
}
