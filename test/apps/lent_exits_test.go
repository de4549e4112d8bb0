package apps

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

// lendExits does what vouch-exits.socket and its service do, and returns the socket.
func lendExits(t *testing.T) string {
	dir, err := os.MkdirTemp("/tmp", "exits") // A test's own may have too long a name, or be closed to other users.
	require.NoError(t, err)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(dir, "s")})
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Chmod(dir, 0o755), os.Chmod(listener.Addr().String(), 0o666)))
	done := make(chan struct{})
	t.Cleanup(func() {
		_ = listener.Close()
		<-done
		_ = os.RemoveAll(dir)
	})
	go func() {
		defer close(done)
		for connection, err := listener.AcceptUnix(); err == nil; connection, err = listener.AcceptUnix() {
			service := exec.Command("setpriv", "--bounding-set", "-all,+net_admin,+bpf", testbed.Program, "lend-exits")
			input, _ := connection.File()
			service.Stdin = input
			said, err := service.CombinedOutput()
			assert.NoError(t, err, "%s", said)
			_, _ = input.Close(), connection.Close()
		}
	}()
	return listener.Addr().String()
}

// borrowing borrows a connector, has its own child fail, and waits for another user's to do so. It then says which it has heard of.
const borrowing = `
import os, socket, struct, sys
lender = socket.socket(socket.AF_UNIX); lender.connect(sys.argv[1])
connector = socket.socket(fileno=socket.recv_fds(lender, 1, 1)[1][0])
try: connector.setsockopt(socket.SOL_SOCKET, 27, 0); print("it removed the filter") # SO_DETACH_FILTER
except PermissionError: pass
print("ready", flush=True); other = int(input())
own = os.fork() or os._exit(3); os.wait(); connector.settimeout(100); heard = set()
while ("exit", own) not in heard:
    event = connector.recv(128); kind, exited, born = struct.unpack_from("I12xI4xI", event, 36)
    heard.add(("fork", born) if kind == 1 else ("exit", exited))
print(sorted(kind for kind, id in heard if id == own), sorted(kind for kind, id in heard if id == other))`

func TestALentConnectorTellsOnlyOfItsOwnUsersProcesses(t *testing.T) {
	need(t, "setpriv")
	if os.Geteuid() != 0 || lackedWithConnector() != 0 {
		t.Skip("lending the process connector takes root, outside a container")
	}
	user := fmt.Sprint(1<<20 + os.Getpid())
	borrower := exec.Command("setpriv", "--reuid", user, "--regid", user, "--clear-groups", "/usr/bin/python3", "-c", borrowing, lendExits(t))
	input, _ := borrower.StdinPipe()
	output, _ := borrower.StdoutPipe()
	borrower.Stderr = os.Stderr
	require.NoError(t, borrower.Start())
	defer func() { _, _ = input.Close(), borrower.Wait() }()
	lines := bufio.NewScanner(output)
	lines.Scan()
	require.Equal(t, "ready", lines.Text())
	other := exec.Command("false")
	require.Error(t, other.Run())
	fmt.Fprintln(input, other.Process.Pid)
	lines.Scan()
	require.Equal(t, "['exit', 'fork'] []", lines.Text())
}

// pairWithLender has a first device that may not open the connector itself.
func pairWithLender(t *testing.T, socket func(*testing.T) string) (_ *testbed.Bed, a, b testbed.Device) {
	need(t, "setpriv")
	if os.Geteuid() != 0 || lackedWithConnector() != 0 {
		t.Skip("lending the process connector takes root, outside a container")
	}
	bed, a, b := pair(t)
	bed.Shutdown("dev1")
	bed.RestartUnder("dev1", "env", process.LenderVariable+"="+socket(t), "setpriv", "--bounding-set", "-net_admin")
	a.Wait()
	return bed, a, b
}

func TestAClientThatIsLentTheConnectorTellsQuickPipelinesApart(t *testing.T) {
	bed, a, b := pairWithLender(t, lendExits)
	const rounds = 10
	for i := range rounds {
		a.Write(fmt.Sprint("healthy", i), goodText)
		a.Write(fmt.Sprint("killed", i), goodText)
	}
	bed.Sync()
	for i := range rounds { // Half of the producers have surely gone before the file is opened.
		open := map[bool]string{false: "sort >", true: "sort -o "}[i%2 == 0]
		sh(t, a, fmt.Sprintf("echo one | %shealthy%d", open, i))
		sh(t, a, fmt.Sprintf("set +e; sh -c 'echo half; kill -9 $$' | %skilled%d; true", open, i))
	}
	bed.Sync()
	for i := range rounds {
		healthy, killed := fmt.Sprint("healthy", i), fmt.Sprint("killed", i)
		require.Equal(t, []string{"one\n", ""}, []string{b.Read(healthy), markOn(b, healthy)}, healthy)
		require.True(t, b.Read(killed) == goodText || markOn(b, killed) != "", killed)
	}
	require.NotContains(t, a.Run("doctor").Stdout, "how programs end")
}

// pipeLate shortens a good file through a pipeline whose producer has been collected before that is opened. The producer runs a last command.
func pipeLate(t *testing.T, bed *testbed.Bed, a testbed.Device, name, as, last string) {
	const consumer = `import os, sys, time
producer, text = sys.stdin.read().split()
while os.path.exists("/proc/" + producer): time.sleep(0.01)
with open(sys.argv[1], "w") as file: file.write(text)`
	a.Write(name, goodText)
	bed.Sync()
	sh(t, a, fmt.Sprintf("set +e; %s sh -c 'echo $$ short; %s' | /usr/bin/python3 -c '%s' %s; true", as, last, consumer, name))
	bed.Sync()
}

// needClosedConnector skips where the kernel lets anyone listen.
func needClosedConnector(t *testing.T) {
	const listen = "import socket; socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 11).bind((0, 1))"
	if exec.Command("setpriv", "--bounding-set", "-net_admin", "/usr/bin/python3", "-c", listen).Run() == nil {
		t.Skip("this kernel opens its process connector to all")
	}
}

func TestAClientThatIsLentTheConnectorDoubtsAnotherUsersKilledProducer(t *testing.T) {
	needClosedConnector(t)
	bed, a, b := pairWithLender(t, lendExits)
	pipeLate(t, bed, a, "own", "", "kill -9 $$")
	require.True(t, b.Read("own") == goodText || markOn(b, "own") != "")
	pipeLate(t, bed, a, "other", "setpriv --reuid 65534", "kill -9 $$")
	var fault error
	if b.Read("other") != goodText && markOn(b, "other") == "" {
		fault = errors.New("half a file has no mark")
	}
	known.Fails(t, "has no mark", fault)
}

func TestAClientThatIsLentNoConnectorMarksNoHealthyPipeline(t *testing.T) {
	needClosedConnector(t)
	bed, a, b := pairWithLender(t, func(t *testing.T) string { return filepath.Join(t.TempDir(), "none") })
	pipeLate(t, bed, a, "healthy", "", "true")
	require.Equal(t, "short", b.Read("healthy"))
	var fault error
	if mark := markOn(b, "healthy"); mark != "" {
		fault = errors.New(mark)
	}
	known.Fails(t, "a program that may have been piping it", fault)
}
