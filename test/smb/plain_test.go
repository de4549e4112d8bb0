package smb_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// plain starts a second Samba with the same settings, over a bare directory and without the module's calls.
func (h *host) plain(login string) *host {
	theirs := filepath.Join(h.path(login, ""), "../../../../samba")
	dir, err := os.MkdirTemp("", "plain") // A login cannot enter a test's own.
	require.NoError(h.t, err)
	ours := theirs + "/plain"
	run(h.t, "install", "-d", "-m", "777", dir, dir+"/shared")
	run(h.t, "install", "-d", ours+"/private")
	run(h.t, "cp", theirs+"/smbpasswd", theirs+"/vouch.so", ours)
	plain := *h
	plain.address = loopbackAddress()
	config := strings.NewReplacer(theirs, ours, h.address, plain.address, "vouch catia", "catia").Replace(run(h.t, "cat", theirs+"/smb.conf"))
	require.NoError(h.t, os.WriteFile(ours+"/smb.conf", []byte(config+"path = "+dir+"\n[global]\nrpc start on demand helpers = no\nstat cache = yes\n"), 0o644))
	smbd := exec.Command("smbd", "--foreground", "--no-process-group", "--debug-stdout", "--configfile="+ours+"/smb.conf")
	smbd.Env = append(os.Environ(), "LD_PRELOAD="+ours+"/vouch.so", "VOUCH_SMB_ACCOUNTS="+theirs+"/passwd", "_NO_WINBINDD=1")
	smbd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(h.t, smbd.Start())
	h.t.Cleanup(func() {
		_ = syscall.Kill(-smbd.Process.Pid, syscall.SIGKILL)
		_ = smbd.Wait()
		_ = os.RemoveAll(dir)
	})
	plain.awaitShare(login)
	return &plain
}

var passed = regexp.MustCompile(`(?m)^success: (\S+)`)

// torture returns the tests of a suite that pass. smbtorture works at the top of a share, so the rig adds one that is the folder.
func (h *host) torture(login, suite string) (tests []string) {
	cmd := exec.Command("smbtorture", "-s", h.config, "//"+h.address+"/folder", "-p", "445", "-U", login+"%"+password, "--basedir="+h.t.TempDir(), "--option=torture:progress=no", suite)
	output, _ := cmd.CombinedOutput()
	for _, found := range passed.FindAllStringSubmatch(string(output), -1) {
		tests = append(tests, found[1])
	}
	h.t.Logf("%s: %s", h.address, regexp.MustCompile(`(?m)^(failure|error): .*\n.*\n`).FindAll(output, -1))
	return tests
}

func TestSmbtortureFindsAShareLikeABareDirectory(t *testing.T) {
	if !*long {
		t.Skip("it needs -long")
	}
	t.Parallel()
	h := start(t, "ana")
	plain, folder := h.plain("ana"), h.path("ana", "")
	samba := filepath.Join(folder, "../../../../samba")
	// vfs.fruit also insists on two of Apple's extensions.
	for _, config := range []string{samba + "/smb.conf", samba + "/plain/smb.conf"} {
		text := run(t, "cat", config)
		paths := regexp.MustCompile(`(?m)^path = .+`).FindAllString(text, -1)
		require.NoError(t, os.WriteFile(config, []byte(text+"[global]\nfruit:nfs_aces = yes\nfruit:copyfile = yes\n[folder]\ncopy = vouch\n"+paths[len(paths)-1]+"/shared\n"), 0o644))
	}
	suites := "vfs.fruit smb2." + strings.Join(strings.Fields(`connect create read rw dir rename setinfo getinfo mkdir lock sharemode deny
			delete-on-close-perms compound fileid timestamps winattr streams notify`), " smb2.")
	var bare, ours int
	for suite := range strings.FieldsSeq(suites) {
		want, got := plain.torture("ana", suite), h.torture("ana", suite)
		bare, ours = bare+len(want), ours+len(got)
		assert.Subset(t, append(got, "time_t_15032385535", "time_t_10000000000"), want, suite) // Those two are past 2262.
	}
	t.Logf("%d pass, against %d on a bare directory", ours, bare)
	require.NotZero(t, bare)
}

func writeRandom(t testing.TB, path string, size int) {
	data := make([]byte, size)
	rand.Read(data)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

// BenchmarkAgainstPlainSamba takes the two in turn, with new bytes each time.
func BenchmarkAgainstPlainSamba(b *testing.B) {
	h := start(b, "ana")
	plain, source, rounds := h.plain("ana"), b.TempDir(), 0
	require.NoError(b, os.Mkdir(source+"/small", 0o700))
	for b.Loop() {
		rounds++
		line := ""
		for _, job := range [][2]string{
			{"", "mkdir %d"},
			{"put 256 MiB", "cd %d; put large"}, {"get", "cd %d; get large /dev/null"},
			{"put 1,000 of 4 KiB", "cd %d; lcd small; mput *"}, {"replace", "cd %d; lcd small; mput *"}, {"get", "cd %d; lcd small; mget f*"},
		} {
			writeRandom(b, source+"/large", 256<<20)
			for i := range 1000 {
				writeRandom(b, fmt.Sprint(source, "/small/f", i), 4096)
			}
			var took [2]time.Duration
			for i, share := range []*host{plain, h} {
				began := time.Now()
				share.do("ana", "prompt; cd shared; lcd "+source+"; "+fmt.Sprintf(job[1], rounds))
				took[i] = time.Since(began).Round(time.Millisecond)
			}
			if h.on("ana", "wait"); job[0] != "" {
				line += fmt.Sprintf("%s: %v against %v, %d%%; ", job[0], took[1], took[0], 100*took[0]/took[1])
			}
			h.on("ana", "approve", "shared") // The brake may have stopped the replacements.
			h.sync("ana")
		}
		b.Log(line)
	}
}

var logins = flag.Int("logins", 200, "how many BenchmarkManyLogins serves")

func memory(t testing.TB, pids []int) (mebibytes float64) {
	for _, pid := range pids {
		var kibibytes float64
		_, rest, _ := strings.Cut(run(t, "cat", fmt.Sprintf("/proc/%d/smaps_rollup", pid)), "Pss:")
		_, _ = fmt.Sscan(rest, &kibibytes)
		mebibytes += kibibytes / 1024
	}
	return mebibytes
}

// BenchmarkManyLogins times a colleague's save until the last client has been notified and has read it.
func BenchmarkManyLogins(b *testing.B) {
	h, names := prepare(b), make([]string, *logins)
	for i := range names {
		names[i] = fmt.Sprint("u", i)
		h.add(names[i], "shared")
	}
	timed := func(unit string, do func()) {
		began := time.Now()
		do()
		b.Logf("%s: %v", unit, time.Since(began).Round(time.Millisecond))
	}
	timed("start", h.serve)
	clients := make([]*client, *logins)
	all := func(do func(i int)) {
		var doing sync.WaitGroup
		defer doing.Wait()
		for i := range clients {
			doing.Go(func() { do(i) })
		}
	}
	all(func(i int) { h.on(names[i], "wait").OK(); clients[i] = h.connect(names[i]); clients[i].do("list", "") })
	b.Logf("idle: %.0f MiB of devices, and %.0f of smbd", memory(b, h.devices()), memory(b, h.connections()))
	for b.Loop() {
		all(func(i int) { clients[i].do("watch", "") })
		text := strings.Repeat(rand.Text(), 600)
		timed("a 16 KB save", func() {
			run(b, "dd", "if="+h.file(text), "of="+h.colleague.Path("note"), "conv=fsync")
			all(func(i int) { clients[i].do("changes", ""); assert.True(b, text == clients[i].do("load", "note")) })
		})
		timed("a save by each, until all have all", func() {
			all(func(i int) { clients[i].do("save", names[i], text); h.on(names[i], "wait", "--timeout", "2m").OK() })
			all(func(i int) { h.on(names[i], "wait", "--timeout", "2m").OK() })
		})
	}
	fromServers := func() (bytes int64) {
		for _, name := range names {
			bytes += h.status(name).ReceivedFrom.Servers
		}
		return bytes
	}
	const large = 8 << 20
	before := fromServers()
	timed("an 8 MiB save", func() {
		writeRandom(b, h.colleague.Path("large"), large)
		h.colleague.Wait()
		all(func(i int) { h.on(names[i], "wait", "--timeout", "2m").OK() })
	})
	b.ReportMetric(float64(fromServers()-before)/large, "copies-from-servers")
}
