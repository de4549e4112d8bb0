package smb_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// guest is an emulated Linux machine that has a login's share mounted, and this one's programs. It can reach nothing else.
type guest struct {
	t        *testing.T
	keyboard io.Writer
	screen   *bufio.Scanner
	powerOff func()
}

func boot(t *testing.T, login string) (*host, *guest) {
	files := strings.TrimSpace(run(t, "testdata/make-guest"))
	h := start(t, login)
	qemu := exec.Command("qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "1G", "-nodefaults", "-display", "none", "-serial", "stdio",
		"-netdev", "user,id=n,restrict=on,ipv6=off,guestfwd=tcp:10.0.2.100:445-cmd:busybox nc "+h.address+" 445", "-device", "virtio-net-pci,netdev=n,romfile=",
		"-virtfs", "local,path=/usr,mount_tag=usr,security_model=none,readonly=on", "-virtfs", "local,path=/etc,mount_tag=etc,security_model=none,readonly=on,multidevs=remap",
		"-kernel", files+"/kernel", "-initrd", files+"/initrd", "-append", "console=ttyS0 quiet panic=1 no_timer_check mitigations=off cryptomgr.notests")
	qemu.Stderr, qemu.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	keyboard, _ := qemu.StdinPipe()
	screen, _ := qemu.StdoutPipe()
	require.NoError(t, qemu.Start())
	g := &guest{t, keyboard, bufio.NewScanner(screen), func() { _ = syscall.Kill(-qemu.Process.Pid, syscall.SIGKILL) }}
	t.Cleanup(func() { g.powerOff(); _ = qemu.Wait() })
	g.finish()
	g.do("mount -t cifs //10.0.2.100/vouch /mnt -o 'user=%s,pass=%s,iocharset=utf8,ip=10.0.2.100' && cd /mnt/shared", login, password)
	return h, g
}

func (g *guest) begin(format string, args ...any) { fmt.Fprintf(g.keyboard, format+"\n", args...) }

func (g *guest) finish() (output string, succeeded bool) {
	g.t.Helper()
	defer time.AfterFunc(5*patience, g.powerOff).Stop()
	for g.screen.Scan() {
		if _, code, ended := strings.Cut(g.screen.Text(), "exit code "); ended {
			return output, code == "0"
		}
		output += g.screen.Text() + "\n"
	}
	require.FailNow(g.t, "the guest stopped", output)
	return output, false
}

func (g *guest) do(format string, args ...any) string {
	g.t.Helper()
	g.begin(format, args...)
	output, succeeded := g.finish()
	require.True(g.t, succeeded, "%s: %s", format, output)
	return output
}

func (g *guest) isConnected() bool {
	g.begin("ls /mnt/shared")
	_, succeeded := g.finish()
	return succeeded
}

func TestLinuxsClient(t *testing.T) {
	if !*long {
		t.Skip("it needs -long")
	}
	t.Parallel()
	h, g := boot(t, "ana")
	savesSyncUnaided(t, h, g)
	everyRevisionWasFinished(t, h, g)
	killsAndPowerCutsAreHeldOrMarked(t, h, g)
}

func savesSyncUnaided(t *testing.T, h *host, g *guest) {
	const rounds = 20
	g.do("git init -q --template= -b main repo && git -C repo config user.name Ana && git -C repo config user.email ana@example.com")
	for i := range rounds {
		g.do("seq %d >/tmp/new && /usr/bin/cp /tmp/new repo/copied && rsync -t /tmp/new synced && git -C repo add . && git -C repo commit -qm work", 1000+i)
	}
	h.awaitHeld("ana", 0)
	require.Empty(t, h.status("ana").Problems)
	require.Equal(t, []string{"repo", "synced"}, h.names())
	require.Equal(t, testbed.Tree(t, h.path("ana", "")), testbed.Tree(t, h.colleague.Path("")))
	require.Equal(t, run(t, "seq", fmt.Sprint(999+rounds)), h.colleague.Read("synced"))
	run(t, "git", "-C", h.colleague.Path("repo"), "fsck")

	h.save("synced", "the colleague's\n", "ana")
	h.await("the colleague's save", func() bool {
		g.begin("cat synced")
		text, _ := g.finish()
		return text == "the colleague's\n"
	})
}

func killsAndPowerCutsAreHeldOrMarked(t *testing.T, h *host, g *guest) {
	samples, err := filepath.Glob("../../internal/device/rules/format/testdata/samples/*")
	require.NoError(t, err)
	random, held := rand.New(rand.NewPCG(*seed, 1)), h.status("ana").Held
	for _, sample := range samples {
		name := filepath.Base(sample)
		if !slices.Contains(strings.Fields(".zip .psd .pdf .png .jpg .mov .mp4"), filepath.Ext(name)) {
			continue
		}
		whole, err := os.ReadFile(sample)
		require.NoError(t, err)
		h.do("ana", fmt.Sprintf(`put %s shared\%s`, sample, name))
		h.awaitHeld("ana", held)
		g.do("cp %s /tmp/whole; ! sh -c 'exec >%[1]s; head -c %d /tmp/whole; kill -9 $$'", name, random.IntN(len(whole)*9/10))
		held++
		h.awaitHeld("ana", held)
		require.Len(t, h.history(name), 1, name)
	}
	require.NotZero(t, held)

	for _, name := range []string{"declared", "unknown", "unplugged"} {
		h.do("ana", "put "+h.file(old)+` shared\`+name)
	}
	g.do("! sh -c 'exec >declared; truncate -s 400000 declared; seq 1000; kill -9 $$'")
	g.do("! sh -c 'exec >unknown; seq 1000; kill -9 $$'")
	g.do("exec 3>unplugged; seq 1000 >&3; sync")
	g.powerOff()
	h.awaitHeld("ana", held+2)
	require.True(t, h.colleague.Read("declared") == old && h.colleague.Read("unplugged") == old)
	require.Contains(t, h.doubt("unknown"), "shorter than before")
}

// The client reconnects unasked, and writes the rest of its file.
func everyRevisionWasFinished(t *testing.T, h *host, g *guest) {
	const size = 1 << 20
	whole := func(round int) string { return strings.Repeat(fmt.Sprintf("%07d\n", round), size/8) }
	h.do("ana", "put "+h.file(whole(0))+` shared\work`)
	g.do("exec 3>work; yes 0000001 | head -c %d >&3; sync", size/2)
	h.end(h.connections(), syscall.SIGKILL)
	h.await("the guest to reconnect", g.isConnected)
	g.do("yes 0000001 | head -c %d >&3 && exec 3>&-", size/2)
	h.awaitHeld("ana", 0)
	require.True(t, h.colleague.Read("work") == whole(1))

	random, failed := rand.New(rand.NewPCG(*seed, 1)), 0
	for round := 2; round < 2+*cutCount; round++ {
		g.begin("yes %07d | head -c %d >/tmp/new; /usr/bin/dd if=/tmp/new of=/mnt/shared/work bs=32K %s status=none", round, size, []string{"oflag=dsync", ""}[random.IntN(2)])
		time.Sleep(time.Duration(random.Int64N(int64(600 * time.Millisecond))))
		cuts[random.IntN(len(cuts))].do(h)
		if _, succeeded := g.finish(); !succeeded {
			failed++
		}
		h.awaitShare("ana")
	}
	h.await("the guest to reconnect", g.isConnected)
	h.sync("ana")
	history, resumed := h.history("work"), 0
	for _, r := range history {
		var round int
		content := h.colleague.Run("cat", h.colleague.Path("work"), "--revision", r.Revision).OK()
		_, _ = fmt.Sscanf(content, "%d", &round)
		if content != whole(round) {
			t.Errorf("a revision of round %d has %d bytes, and the doubt %q", round, len(content), r.Doubt)
		} else if strings.Contains(r.Doubt, "resumed") {
			resumed++
		}
	}
	t.Logf("%d cuts, %d failed saves, %d revisions, %d resumed", 1+*cutCount, failed, len(history), resumed)
}
