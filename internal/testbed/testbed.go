// Package testbed gives a test a real cluster and real mounts: the demo, run
// from a freshly built vouch, and driven through its command line.
//
// A package that uses it needs:
//
//	func TestMain(m *testing.M) { testbed.Main(m) }
package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
	"vouch/internal/device/front/mount"
	"vouch/internal/node"
	"vouch/internal/testbed/apart"
)

// Patience bounds every wait. It is generous, because speed is not tested here.
const Patience = 4 * time.Minute

// Program is the vouch executable that Main built.
var Program string

// Main builds vouch, unless VOUCH_TEST_BUILT names it, and runs each test in a process of its own.
// Setting VOUCH_TEST_RACE builds it with the race detector, whose reports then fail the test.
func Main(m *testing.M) {
	code, err := buildAndRun(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(code)
}

func buildAndRun(m *testing.M) (code int, _ error) {
	shareSlots()
	if Program = os.Getenv(builtVariable); Program == "" {
		dir, err := os.MkdirTemp("", "vouch-test-")
		if err != nil {
			return 1, err
		}
		defer os.RemoveAll(dir)
		Program = filepath.Join(dir, "vouch")
		if err := errors.Join(os.Chmod(dir, 0o755), demo.Build(Program, os.Getenv("VOUCH_TEST_RACE") != "")); err != nil {
			return 1, err
		}
		os.Setenv(builtVariable, Program)
	}
	if flag.Parse(); *asUser && os.Geteuid() == 0 {
		return rerunAsUser()
	}
	return apart.Run(m), nil
}

// Bed is a running demo. It is stopped when the test ends.
type Bed struct {
	demo.Layout
	Dir string

	t        testing.TB
	program  string
	demo     *demo.Demo
	children map[string]*demo.Child
}

// Start runs a cluster with the given number of devices, all writers of one folder.
func Start(t testing.TB, devices int) *Bed { return StartIn(t, t.TempDir(), devices) }

// StartIn is Start in a directory that the test has prepared.
func StartIn(t testing.TB, dir string, devices int) *Bed { return start(t, Program, dir, devices) }

func start(t testing.TB, program, dir string, devices int) *Bed {
	TakeSlot(t)
	b := &Bed{Dir: dir, t: t, program: program}
	t.Cleanup(func() {
		b.Stop()
		b.reviewLogs()
	})
	b.Resume(devices)
	return b
}

// Stop ends every process.
func (b *Bed) Stop() {
	if b.demo == nil {
		return
	}
	for _, child := range b.children {
		child.Signal(syscall.SIGTERM)
	}
	for _, child := range b.children {
		child.Stop()
	}
	b.demo.Stop()
	b.demo = nil
}

// Resume stops the demo and runs it again on the same data, with more devices if asked.
func (b *Bed) Resume(devices int) {
	b.t.Helper()
	b.Stop()
	running, err := demo.Launch(context.Background(), demo.Config{Program: b.program, Dir: b.Dir, Devices: devices})
	require.NoError(b.t, err)
	b.demo, b.Layout, b.children = running, running.Layout, map[string]*demo.Child{}
	for _, child := range running.Children {
		b.children[child.Name] = child
	}
}

// reviewLogs fails the test if any process crashed, and shows logs after a failure.
func (b *Bed) reviewLogs() {
	logs, _ := filepath.Glob(filepath.Join(b.Dir, "*", "log"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		for _, sign := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				b.t.Errorf("%s:\n%s", path, log[at:min(len(log), at+6000)])
			}
		}
		if b.t.Failed() {
			b.t.Logf("%s ends:\n%s", path, log[max(0, len(log)-1000):])
		}
	}
	if b.t.Failed() {
		b.keepLogs(logs)
	}
}

// Signal sends a signal to a server or a device.
func (b *Bed) Signal(name string, signal syscall.Signal) { b.children[name].Signal(signal) }

// Kill ends a server or a device as a crash would.
func (b *Bed) Kill(name string) {
	b.Signal(name, syscall.SIGKILL)
	if i := slices.IndexFunc(b.Devices, func(d demo.Device) bool { return d.Name == name }); i >= 0 {
		select {
		case <-b.children[name].Exited():
		case <-time.After(Patience / 8): // Its keeper frees it, unless that was killed too.
			require.NoError(b.t, mount.Clear(b.Devices[i].State, b.Devices[i].Mount))
		}
	}
	<-b.children[name].Exited()
}

// Shutdown ends a server or a device cleanly.
func (b *Bed) Shutdown(name string) { b.children[name].Stop() }

// Restart starts a server or a device that has ended. It does not wait: use
// AwaitReady for a server, and Device.Wait for a device.
func (b *Bed) Restart(name string) {
	child, err := demo.Start(b.children[name].Process)
	require.NoError(b.t, err)
	b.children[name] = child
}

// Server returns the named server's entry.
func (b *Bed) Server(name string) demo.Server {
	return b.Servers[slices.IndexFunc(b.Servers, func(s demo.Server) bool { return s.Name == name })]
}

// AwaitReady returns once the named server has caught up and is serving.
func (b *Bed) AwaitReady(name string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	require.NoError(b.t, node.AwaitReady(ctx, b.Server(name).Ready))
}

// RunAdmin runs "vouch admin" with args.
func (b *Bed) RunAdmin(args ...string) Result {
	return Run(b.t, append([]string{"admin", "--admin", b.Admin}, args...)...)
}

// Result is what a command printed, and its exit code.
type Result struct {
	Stdout, Stderr string
	Code           int

	t       testing.TB
	command string
}

// Run runs vouch with args.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience+time.Minute)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, Program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		require.NoError(t, err)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode(), t, strings.Join(args, " ")}
}

// OK requires that the command succeeded, and returns its output.
func (r Result) OK() string {
	r.t.Helper()
	require.Zero(r.t, r.Code, "vouch %s\n%s%s", r.command, r.Stdout, r.Stderr)
	return r.Stdout
}

// JSON requires that the command succeeded, and decodes its output.
func (r Result) JSON(into any) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.OK()), into))
}

// Fails requires that the command exited with code, and said message.
func (r Result) Fails(code int, message string) {
	r.t.Helper()
	require.Equal(r.t, code, r.Code, "vouch %s\n%s%s", r.command, r.Stdout, r.Stderr)
	require.Contains(r.t, r.Stderr, message)
}
