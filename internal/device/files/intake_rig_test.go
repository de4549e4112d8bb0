package files_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/intake"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// routines has the processes that are in one for as long as they run.
var routines sync.Map

func (f fate) Routine() (finished.Status, bool) {
	_, is := routines.Load(f.process)
	status := f.Status()
	return status, is && status.State == finished.Running
}

// mounted is a member as a mount calls it: through an intake, if it has one.
type mounted struct {
	*member
	front    vfs.FileSystem
	intake   *intake.Intake
	promised atomic.Int64
}

type countingCore struct {
	*files.Core
	promised *atomic.Int64
}

func (c countingCore) CreateAs(as vfs.Numbers, p files.Process, directory files.Node, name string, flags int, mode os.FileMode) (files.Attr, files.Handle, error) {
	c.promised.Add(1)
	return c.Core.CreateAs(as, p, directory, name, flags, mode)
}

func mount(m *member, withIntake bool) *mounted {
	a := &mounted{member: m}
	if m.stop(); withIntake {
		m.configure = func(cfg *files.Config) {
			var err error
			a.intake, err = intake.Before(cfg)
			require.NoError(m.t, err)
		}
	}
	a.restart()
	m.t.Cleanup(a.closeIntake)
	return a
}

func (a *mounted) restart() {
	a.closeIntake()
	if a.start(); a.intake == nil {
		a.front = a.Core
	} else {
		a.intake.Serve(countingCore{a.Core, &a.promised})
		a.front = a.intake
	}
	a.connect()
}

func (a *mounted) closeIntake() {
	if a.intake != nil {
		_ = a.intake.Close() // It fails if the disk has been taken away.
		a.intake = nil
	}
}

func (a *mounted) directory(name string) files.Node {
	attr, err := a.Resolve("shared/" + name)
	require.NoError(a.t, err)
	return attr.Node
}

// job is a program that never rests.
type job struct {
	*mounted
	id      files.Process
	command finished.Command
}

func (a *mounted) job(parent *member, name string) *job {
	j := &job{a, parent.tool(name).process, finished.Command{Name: name}}
	routines.Store(j.id, true)
	fates.Store(j.id, finished.Status{Command: j.command, Busy: true})
	return j
}

func (j *job) end(status finished.Status) finished.Status {
	status.Command = j.command
	fates.Store(j.id, status)
	ended.Store(j.id, true)
	return status
}

// create makes the kernel's calls.
func (j *job) create(directory files.Node, name string, flags int) (files.Attr, files.Handle, error) {
	if _, _, err := j.front.LookupFor(j.id, directory, name, false); !errors.Is(err, syscall.ENOENT) {
		return files.Attr{}, 0, errors.Join(err, syscall.EEXIST)
	}
	return j.front.Create(j.id, directory, name, flags|os.O_CREATE, 0o644)
}

func (j *job) close(h files.Handle) error {
	defer j.front.Release(h)
	return j.front.Flush(h, vfs.Closer{Process: j.id, Status: finished.Status{Command: j.command}})
}

// save gives a file its name for its content.
func (j *job) save(directory files.Node, name string) error {
	_, h, err := j.create(directory, name, os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(j.front.Write(j.t.Context(), j.id, h, []byte(name), 0), j.close(h))
}

// saveMany returns the tree that they make.
func (j *job) saveMany(directory files.Node, prefix string, count int) tree {
	made := tree{}
	for i := range count {
		name := fmt.Sprint(prefix, i)
		require.NoError(j.t, j.save(directory, name))
		made[name] = name
	}
	return made
}
