// Package smb_test runs a share host with Debian's Samba, and uses it with Samba's clients and Linux's.
package smb_test

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/testbed"
)

var (
	long     = flag.Bool("long", false, "also use Linux's client in QEMU, and smbtorture: install qemu-system-x86 and samba-testsuite")
	cutCount = flag.Int("cuts", 30, "how many saves to cut at random moments")
	seed     = flag.Uint64("seed", 1, "of those cuts")
)

func TestMain(m *testing.M) { testbed.Main(m) }

const (
	password = "correct hörse"
	patience = 3 * time.Minute

	accessDenied     = 0xC0000022
	notFound         = 0xC0000034
	sharingViolation = 0xC0000043
)

// host is a share host beside a cluster with one Linux device, the colleague's.
type host struct {
	t         testing.TB
	bed       *testbed.Bed
	colleague testbed.Device
	dir       string
	module    string
	address   string // On loopback. Samba's library knows only port 445.
	config    string // The clients'.
	server    *exec.Cmd
}

func loopbackAddress() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

func prepare(t testing.TB) *host {
	if os.Geteuid() != 0 {
		t.Skip("a share host needs root")
	}
	scratch := t.TempDir()
	h := &host{
		t: t, dir: filepath.Join(scratch, "100% host"), module: filepath.Join(scratch, "the module.so"), config: filepath.Join(scratch, "client.conf"),
		address: loopbackAddress(),
	}
	run(t, "../../samba/build", h.module)
	h.bed = testbed.Start(t, 1)
	h.colleague = h.bed.Device(1)
	require.NoError(t, os.WriteFile(h.config, fmt.Appendf(nil, `[global]
disable netbios = yes
name resolve order = host
client use kerberos = off
interfaces = lo
private dir = %s
lock directory = %[1]s/locks
state directory = %[1]s/locks
cache directory = %[1]s/locks
`, scratch), 0o600))
	return h
}

// start serves some logins, each a person who may write the folder.
func start(t testing.TB, logins ...string) *host {
	h := prepare(t)
	for _, login := range logins {
		h.add(login, "shared")
	}
	h.serve()
	h.sync(logins...)
	return h
}

func run(t testing.TB, program string, args ...string) string {
	output, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func (h *host) file(content string) string {
	path := filepath.Join(h.t.TempDir(), "file")
	require.NoError(h.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (h *host) run(args ...string) testbed.Result {
	return testbed.Run(h.t, slices.Concat([]string{"smb"}, args, []string{"--dir", h.dir})...)
}

func (h *host) add(login, folder string) {
	h.bed.RunAdmin("user", "add", login).OK()
	h.bed.RunAdmin("member", "add", folder, "user:"+login).OK()
	token := strings.TrimSpace(h.bed.RunAdmin("device", "add", login+"-mac", "--user", login).OK())
	h.run("add", login, "--token", token, "--password-file", h.file(password+"\n")).OK()
	h.t.Cleanup(func() {
		h.stop(syscall.SIGTERM)
		require.NoError(h.t, device.FreeMemory(h.state(login)))
	})
}

func (h *host) state(login string) string { return filepath.Join(h.dir, "logins", login) }

func (h *host) serveCommand() *exec.Cmd {
	cmd := exec.Command(h.colleague.Argv[0], "smb", "serve", "--dir", h.dir, "--listen", h.address+":445")
	cmd.Env = append(os.Environ(), "VOUCH_SMB_MODULE="+h.module)
	return cmd
}

func (h *host) serve() {
	log, err := os.Create(h.file(""))
	require.NoError(h.t, err)
	defer log.Close()
	h.server = h.serveCommand()
	h.server.Stderr = log
	output, err := h.server.StdoutPipe()
	require.NoError(h.t, err)
	require.NoError(h.t, h.server.Start())
	h.t.Cleanup(func() {
		h.stop(syscall.SIGTERM)
		if text, _ := os.ReadFile(log.Name()); h.t.Failed() {
			h.t.Logf("the host's log ends:\n%s", text[max(0, len(text)-3000):])
		}
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Contains(h.t, line, "ready")
}

func (h *host) stop(signal syscall.Signal) {
	if h.server != nil && h.server.Process.Signal(signal) == nil {
		_ = h.server.Wait()
	}
}

// children lists those of a process whose command lines match.
func children(parent int, pattern string) (pids []int) {
	output, _ := exec.Command("pgrep", "-P", fmt.Sprint(parent), "-f", pattern).Output()
	for word := range strings.FieldsSeq(string(output)) {
		pid, _ := strconv.Atoi(word)
		pids = append(pids, pid)
	}
	return pids
}

func (h *host) listener() []int { return children(h.server.Process.Pid, "smbd") }
func (h *host) devices() []int  { return children(h.server.Process.Pid, " device ") }

// connections lists the smbd of each client.
func (h *host) connections() (pids []int) {
	for _, listener := range h.listener() {
		pids = slices.DeleteFunc(children(listener, "smbd"), func(pid int) bool {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
			return strings.Contains(string(name), "notifyd") || strings.Contains(string(name), "cleanupd")
		})
	}
	return pids
}

// end returns once the processes have.
func (h *host) end(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal)
	}
	h.await("the end of its processes", func() bool {
		return !slices.ContainsFunc(pids, func(pid int) bool {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			return err == nil && (!strings.Contains(string(stat), ") Z ") || len(threads) > 1)
		})
	})
}

func (h *host) await(what string, isSo func() bool) {
	h.t.Helper()
	for began := time.Now(); !isSo(); time.Sleep(20 * time.Millisecond) {
		require.Less(h.t, time.Since(began), patience, "waiting for %s", what)
	}
}

// awaitShare returns once a login is served again.
func (h *host) awaitShare(login string) {
	h.await("the share", func() bool { return h.smbclient(login, password, "ls shared").Run() == nil })
}

func (h *host) on(login string, args ...string) testbed.Result {
	return testbed.Run(h.t, append(args, "--state", h.state(login))...)
}

// path returns where a file of the folder is in a login's mount.
func (h *host) path(login, name string) string {
	settings, err := device.LoadSettings(h.state(login))
	require.NoError(h.t, err)
	return filepath.Join(settings.Mount, "shared", name)
}

func (h *host) status(login string) (status device.Status) {
	h.on(login, "status", "--json").JSON(&status)
	return status
}

// sync returns once some logins and the colleague have each other's saves.
func (h *host) sync(logins ...string) {
	h.colleague.Wait()
	for _, login := range slices.Concat(logins, logins[:max(0, len(logins)-1)]) {
		if waited := h.on(login, "wait", "--timeout", "3m"); waited.Code != 0 {
			waited.Fails(3, ": held, because ") // All the rest has been sent.
		}
	}
	h.colleague.Wait()
}

// awaitHeld returns once a login has so many held files and no open one, and the colleague has all that it sent.
func (h *host) awaitHeld(login string, count int) {
	h.t.Helper()
	h.await("the files to close", func() bool { return h.status(login).Open == 0 })
	h.sync(login)
	status := h.status(login)
	require.Equal(h.t, count, status.Held, "%v", status.Problems)
}

// names lists the top of the folder, as the colleague has it.
func (h *host) names() (names []string) {
	entries, err := os.ReadDir(h.colleague.Path(""))
	require.NoError(h.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

type revision struct{ Revision, Device, User, Doubt string }

func (h *host) history(name string) (revisions []revision) {
	h.colleague.Run("log", h.colleague.Path(name), "--json").JSON(&revisions)
	return revisions
}

func (h *host) doubt(name string) string {
	revisions := h.history(name)
	return revisions[len(revisions)-1].Doubt
}

// save is the colleague's, by a program of its own.
func (h *host) save(name, content string, logins ...string) {
	run(h.t, "dd", "if="+h.file(content), "of="+h.colleague.Path(name), "bs=1M", "conv=fsync", "status=none")
	h.sync(logins...)
}

func (h *host) smbclient(login, password, commands string, flags ...string) *exec.Cmd {
	return exec.Command("smbclient", append(flags, "-s", h.config, "//"+h.address+"/vouch", "-p", "445", "-t", "180", "-U", login+"%"+password, "-c", commands)...)
}

func (h *host) do(login, commands string) string {
	output, err := h.smbclient(login, password, commands).CombinedOutput()
	require.NoError(h.t, err, "%s", output)
	return string(output)
}

// client is a connection that makes the calls of testdata/client.py.
type client struct {
	t       testing.TB
	calls   *json.Encoder
	replies *json.Decoder
	vanish  func()
}

func (h *host) connect(login string) *client {
	ctx, kill := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "testdata/client.py", h.config, h.address, login, password)
	cmd.Stderr = os.Stderr
	input, _ := cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	c := &client{h.t, json.NewEncoder(input), json.NewDecoder(output), func() { kill(); _ = cmd.Wait() }}
	h.t.Cleanup(c.vanish)
	require.NoError(h.t, cmd.Start())
	return c
}

func (c *client) try(call ...any) (text string, status int) {
	c.t.Helper()
	var reply struct {
		Text   string
		Status int
	}
	require.NoError(c.t, c.calls.Encode(call))
	require.NoError(c.t, c.replies.Decode(&reply))
	return reply.Text, reply.Status
}

func (c *client) do(call ...any) string {
	c.t.Helper()
	text, status := c.try(call...)
	require.Zero(c.t, status, "%s %s: %#x", call[0], call[1], status)
	return text
}

func (c *client) fails(want int, call ...any) {
	c.t.Helper()
	_, status := c.try(call...)
	require.Equal(c.t, want, status, "%s %s: %#x", call[0], call[1], status)
}
