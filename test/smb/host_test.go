package smb_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sharehost"
	"vouch/internal/testbed"
)

func refused(t *testing.T, cmd *exec.Cmd, words string) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Regexp(t, words, string(output))
}

func TestALoginReachesOnlyItsOwnFoldersAndOnlyEncrypted(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.bed.RunAdmin("folder", "create", "private").OK()
	h.add("ben", "private")
	h.sync("ben")
	h.do("ben", "put "+h.file("secret")+` private\plan`)
	secret := filepath.Join(h.path("ben", ""), "../private/plan")
	require.NoError(t, os.Symlink(secret, h.colleague.Path("link")))
	require.NoError(t, os.Symlink(filepath.Dir(secret), h.colleague.Path("through")))
	h.sync("ana", "ben")

	require.NotContains(t, h.do("ana", "ls"), "private")
	for _, path := range []string{`private\plan`, `shared\through\plan`, `..\..\ben\vouch\private\plan`} {
		refused(t, h.smbclient("ana", password, "get "+path+" -"), "NOT_FOUND|ACCESS_DENIED")
	}
	require.Regexp(t, "^XSym\n.*\n.*\n"+regexp.QuoteMeta(secret)+"\n *$", h.connect("ana").do("load", "link"))
	settings, err := sharehost.Load(h.dir)
	require.NoError(t, err)
	asLogin := func(login string) *exec.Cmd {
		cat := exec.Command("cat", secret)
		cat.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: settings.Logins[login].UID, Gid: settings.Logins[login].GID}}
		return cat
	}
	refused(t, asLogin("ana"), "Permission denied")
	require.NoError(t, asLogin("ben").Run())

	refused(t, h.smbclient("ana", "wrong", "ls"), "LOGON_FAILURE")
	refused(t, h.smbclient("", "", "ls"), "ACCESS_DENIED")
	refused(t, h.smbclient("ana", password, "ls", "--max-protocol=SMB2_10"), "NOT_SUPPORTED")
	refused(t, h.smbclient("ana", password, "ls", "--option=client smb3 encryption algorithms=none"), "NT_STATUS")
	h.await("the list of shares", func() bool { // The client gives Samba only 10 s to start its helper.
		output, _ := h.smbclient("ana", password, "", "-L", h.address).Output()
		return regexp.MustCompile(`vouch +Disk`).Match(output)
	})

	var listening []string
	for line := range strings.Lines(run(t, "ss", "-Hlntup")) {
		if strings.Contains(line, fmt.Sprintf("pid=%d,", h.listener()[0])) || strings.Contains(line, "rpcd") {
			listening = append(listening, strings.Fields(line)[4])
		}
	}
	require.Equal(t, []string{h.address + ":445"}, listening)

	for login, removal := range map[string][]string{"ana": {"member", "remove", "shared", "user:ana"}, "ben": {"user", "disable", "ben"}} {
		h.bed.RunAdmin(removal...).OK()
		h.await("the folder to go", func() bool {
			output, err := h.smbclient(login, password, "ls").Output()
			return err == nil && !regexp.MustCompile("shared|private").Match(output)
		})
	}
	refused(t, h.smbclient("ben", password, `get private\plan -`), "NOT_FOUND")
	h.bed.RunAdmin("member", "add", "shared", "user:ana").OK()
	h.await("the folder to come back", func() bool { return strings.Contains(h.do("ana", "ls"), "shared") })
}

func TestLoginsChangeWhileTheHostServes(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	ana := h.connect("ana")
	ana.do("open", "work", "rw", "overwrite")
	h.add("ben", "shared")
	h.sync("ben")
	var listed []sharehost.Listed
	h.run("list", "--json").JSON(&listed)
	require.Equal(t, sharehost.Listed{Login: "ben", Device: "ben-mac", State: h.state("ben"), Status: "connected"}, listed[1])

	h.connect("ben").do("open", "unsent", "rw", "overwrite")
	h.run("password", "ben", "--password-file", h.file("\ufeffanother\r\n")).OK()
	refused(t, h.smbclient("ben", password, "ls"), "LOGON_FAILURE")
	require.NoError(t, h.smbclient("ben", "another", "ls").Run())
	h.awaitHeld("ben", 1)
	h.run("remove", "ben").OK()
	refused(t, h.smbclient("ben", "another", "ls"), "LOGON_FAILURE")
	require.Len(t, h.devices(), 1)
	require.DirExists(t, h.state("ben"))

	h.run("remove", "ben").Fails(1, "there is no login")
	h.run("add", "../cy", "--token", "t", "--password-file", h.file("p")).Fails(2, "letters, digits")
	h.run("add", "cy", "--token", "t", "--password-file", h.file("\n")).Fails(1, "empty")
	h.run("add", "cy", "--token", "t", "--password-file", h.file("p")).Fails(1, "token")
	refused(t, h.serveCommand(), "running already")
	h.run("list", "--json").JSON(&listed)
	require.Len(t, listed, 1)

	ana.do("write", "work", 0, "undisturbed")
	ana.do("close", "work")
	h.sync("ana")
	require.Equal(t, "undisturbed", h.colleague.Read("work"))

	h.stop(syscall.SIGTERM)
	require.Zero(t, h.server.ProcessState.ExitCode())
	require.NoDirExists(t, filepath.Join(h.path("ana", ""), "../../.."))
	module, err := os.ReadFile(h.module)
	require.NoError(t, err)
	h.module = h.file(string(bytes.Replace(module, []byte("for Samba 4."), []byte("for Samba 3."), 1)))
	refused(t, h.serveCommand(), "was built for Samba 3")
}

func TestARemovedLoginsFilesPassToNobodyUnasked(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.connect("ana").do("save", ".env", "hers")
	h.run("remove", "ana").OK()
	h.bed.RunAdmin("device", "revoke", "ana-mac").OK()
	h.bed.RunAdmin("user", "add", "eve").OK()
	add := func(user string, flags ...string) testbed.Result {
		token := strings.TrimSpace(h.bed.RunAdmin("device", "add", "ana-mac", "--user", user).OK())
		return h.run(append([]string{"add", "ana", "--token", token, "--password-file", h.file(password)}, flags...)...)
	}
	add("eve").Fails(1, "a removed login's secrets")
	refused(t, h.smbclient("ana", password, "ls"), "LOGON_FAILURE")
	add("ana", "--keep").OK()
	h.awaitShare("ana")
	require.Equal(t, "hers", h.connect("ana").do("load", ".env"))
}

func TestHostedDevicesInASiteShareTheirDownloads(t *testing.T) {
	t.Parallel()
	h := start(t, "ana", "ben")
	h.bed.RunAdmin("site", "add", "host").OK()
	h.bed.RunAdmin("site", "assign", "host", "ana-mac", "ben-mac").OK()
	large := make([]byte, 16<<20)
	h.await("a block from the other device", func() bool { // A source that is starved is passed over.
		rand.Read(large)
		h.save("large", string(large), "ana", "ben")
		return h.status("ana").ReceivedFrom.Site+h.status("ben").ReceivedFrom.Site > 0
	})
	copied := h.file("")
	h.do("ben", `get shared\large `+copied)
	got, err := os.ReadFile(copied)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, got))
}
