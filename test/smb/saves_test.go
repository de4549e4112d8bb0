package smb_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var old, first, second = strings.Repeat("o", 300_000), strings.Repeat("1", 200_000), strings.Repeat("2", 200_000)

// cuts are the ways in which a host's side of a connection ends.
var cuts = []struct {
	name string
	do   func(*host)
}{
	{"smbd is stopped", func(h *host) { h.end(h.connections(), syscall.SIGTERM) }},
	{"smbd is killed", func(h *host) { h.end(h.connections(), syscall.SIGKILL) }},
	{"the listener is killed", func(h *host) {
		served := h.connections()
		h.end(h.listener(), syscall.SIGKILL)
		h.end(served, 0)
	}},
	{"the device is stopped", func(h *host) { h.end(h.devices(), syscall.SIGTERM) }},
	{"the device is restarted", func(h *host) { h.end(h.devices(), syscall.SIGHUP) }},
	{"the device is killed", func(h *host) { h.end(h.devices(), syscall.SIGKILL) }},
	{"the host is killed", func(h *host) {
		orphans, served := append(h.devices(), h.listener()...), h.connections()
		h.stop(syscall.SIGKILL)
		h.end(orphans, 0)
		h.serve()
		h.end(served, 0)
	}},
}

func TestACutSaveIsHeldUntilItsClientFinishesIt(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	try := func(name string, cut func(*client)) {
		t.Log(name)
		h.save(name, old, "ana")
		c := h.connect("ana")
		c.do("open", name, "rw", "overwrite")
		c.do("write", name, 0, first)
		cut(c)
		h.awaitShare("ana")
		h.awaitHeld("ana", 1)
		require.Len(t, h.history(name), 1)

		c = h.connect("ana")
		c.do("open", name, "w", "open")
		c.do("write", name, len(first), second)
		c.do("write", name, 1000, first[1000:]) // It had no answer to this one.
		c.do("close", name)
		h.awaitHeld("ana", 0)
		require.True(t, h.colleague.Read(name) == first+second)
		require.Len(t, h.history(name), 2)
		require.Contains(t, h.doubt(name), "resumed")
	}
	try("the client vanishes", func(c *client) { c.vanish() })
	for _, cut := range cuts {
		try(cut.name, func(*client) { cut.do(h) })
	}
}

func TestAHeldFileWaitsForAWholeSaveOrAPerson(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	names := []string{"gap", "patched", "put"}
	for _, name := range names {
		h.save(name, old, "ana")
	}
	put := h.smbclient("ana", password, `iosize 65536; put - shared\put`)
	input, _ := put.StdinPipe()
	require.NoError(t, put.Start())
	_, err := input.Write([]byte(first + second))
	require.NoError(t, err)
	require.NoError(t, put.Process.Kill())
	_ = put.Wait()

	c := h.connect("ana")
	c.do("open", "gap", "rw", "overwrite")
	c.do("write", "gap", 0, first)
	c.do("open", "patched", "rw", "open")
	c.do("write", "patched", 0, "new")
	c.do("open", "new.tmp", "rw", "overwrite")
	c.do("write", "new.tmp", 0, first)
	c.vanish()
	h.awaitHeld("ana", 3)

	c = h.connect("ana")
	for _, name := range names[:2] {
		c.do("open", name, "w", "open")
		c.do("write", name, len(old), second)
		c.do("close", name)
	}
	c.do("open", "put", "r", "open") // As for a preview, which has no part in the next save.
	c.do("save", "unrelated", "work")
	h.awaitHeld("ana", 3)
	require.Equal(t, append(names, "unrelated"), h.names())
	require.Empty(t, h.doubt("unrelated"))
	for _, name := range names {
		require.Len(t, h.history(name), 1, name)
	}

	c.do("save", "gap", first+second)
	h.on("ana", "accept", h.path("ana", "patched")).OK()
	h.on("ana", "discard", h.path("ana", "put")).OK()
	h.awaitHeld("ana", 0)
	require.True(t, h.colleague.Read("gap") == first+second && h.colleague.Read("patched") == "new"+old[3:]+second && c.do("load", "put") == old)
}

func (c *client) saveAsWord(name, text string, steps int) {
	for _, step := range [][]any{{"save", "~WRD0001.tmp", text}, {"rename", name, "~WRL0002.tmp"}, {"rename", "~WRD0001.tmp", name}, {"delete", "~WRL0002.tmp"}}[:steps] {
		c.do(step...)
	}
}

func (c *client) saveAsPhotoshop(name, text string, steps int) {
	for _, step := range [][]any{{"save", "psA1B2.tmp", text}, {"delete", name}, {"rename", "psA1B2.tmp", name}, {"load", name}}[:steps] {
		c.do(step...)
	}
}

func TestASaveByRenameIsOneRevisionAndACutLeavesTheDocument(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.save("plan.doc", "base", "ana")
	for i, saveAs := range []func(*client, string, string, int){(*client).saveAsWord, (*client).saveAsPhotoshop} {
		c := h.connect("ana")
		before := c.do("load", "plan.doc")
		saveAs(c, "plan.doc", "cut", 2)
		require.NotContains(t, c.do("list", ""), "plan.doc")
		h.sync("ana")
		require.Equal(t, []string{"plan.doc"}, h.names())
		c.vanish()

		c = h.connect("ana")
		h.await("the document", func() bool { return strings.Contains(c.do("list", ""), "plan.doc") })
		h.sync("ana")
		require.Equal(t, before, c.do("load", "plan.doc"))
		saveAs(c, "plan.doc", fmt.Sprint(i), 4)
		h.sync("ana")
		require.Equal(t, []string{"plan.doc"}, h.names())
		require.Equal(t, "plan.doc", c.do("list", ""))
		require.Equal(t, fmt.Sprint(i), h.colleague.Read("plan.doc"))
		history := h.history("plan.doc")
		require.Len(t, history, 2+i)
		require.Equal(t, revision{history[1+i].Revision, "ana-mac", "ana", ""}, history[1+i])
	}
	require.Empty(t, h.status("ana").Problems)
}

func TestASaveThatMayBeStaleIsAConflictCopyOrMarked(t *testing.T) {
	t.Parallel()
	h := start(t, "ana", "ben")
	ben := h.connect("ben")
	for _, story := range []struct {
		name, outcome string
		save          func(c *client, name string)
	}{
		{"overwritten", "copy", func(c *client, name string) { c.do("save", name, "ana's") }},
		{"by Word", "copy", func(c *client, name string) { c.saveAsWord(name, "ana's", 4) }},
		{"by Photoshop", "copy", func(c *client, name string) { c.saveAsPhotoshop(name, "ana's", 3) }},
		{"previewed", "marked", func(c *client, name string) {
			c.do("load", name)
			c.do("load", name)
			c.do("save", name, "ana's")
		}},
		{"never read", "marked", func(c *client, name string) {
			c.do("open", name, "rw", "overwrite")
			c.do("write", name, 0, "ana's")
			c.do("close", name)
		}},
		{"edited", "plain", func(c *client, name string) {
			c.do("open", name, "rw", "open", "deny-write")
			c.do("read", name, len("ben's"))
			c.do("close", name)
			c.saveAsWord(name, "ana's", 4)
		}},
	} {
		t.Log(story.name)
		ben.do("save", story.name, "base")
		h.sync("ana", "ben")
		if earlier := h.connect("ana"); story.name != "never read" {
			earlier.do("load", story.name)
			earlier.vanish()
		}
		ben.do("save", story.name, "ben's")
		h.sync("ana", "ben")
		story.save(h.connect("ana"), story.name)
		h.sync("ana", "ben")
		var contents []string
		for _, name := range h.names() {
			if strings.HasPrefix(name, story.name) {
				contents = append(contents, h.colleague.Read(name))
			}
		}
		if story.outcome == "copy" {
			require.Equal(t, []string{"ben's", "ana's"}, contents)
		} else {
			require.Equal(t, []string{"ana's"}, contents)
			require.Equal(t, story.outcome == "marked", h.doubt(story.name) != "")
		}
	}
}

func TestADenyWriteOpenHoldsAcrossDevices(t *testing.T) {
	t.Parallel()
	h := start(t, "ana", "ben")
	h.save("plan.doc", "base", "ana", "ben")
	ana, ben := h.connect("ana"), h.connect("ben")
	ana.do("open", "plan.doc", "rw", "open", "deny-write")
	ben.fails(sharingViolation, "open", "plan.doc", "rw", "overwrite", "deny-write")
	h.sync("ana", "ben")
	ben.fails(sharingViolation, "open", "plan.doc", "w", "open")
	require.Equal(t, "base", ben.do("load", "plan.doc"))
	require.ErrorIs(t, os.WriteFile(h.colleague.Path("plan.doc"), nil, 0), syscall.EACCES)

	ana.do("write", "plan.doc", 4, " and more")
	ana.do("close", "plan.doc")
	h.sync("ana", "ben")
	ben.do("open", "plan.doc", "rw", "open", "deny-write")
	require.Equal(t, "base and more", ben.do("read", "plan.doc", 13))

	h.save("read only", "base")
	require.NoError(t, os.Chmod(h.colleague.Path("read only"), 0o444))
	h.sync("ben")
	ben.fails(accessDenied, "open", "read only", "rw", "open", "deny-write")
}

func TestColleaguesChangesAreNotifiedAndNamesIgnoreCase(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	c := h.connect("ana")
	for _, content := range []string{"new", "changed"} {
		c.do("watch", "")
		h.save("Café.txt", content)
		require.Contains(t, c.do("changes", ""), "Café.txt")
		h.sync("ana")
		require.Equal(t, content, c.do("load", "CAFE\u0301.TXT"))
	}
	c.do("save", "café.TXT", "under another case")
	c.do("save", "café.txt:Zone.Identifier", "a stream")
	c.do("save", "café.txt:AFP_Resource", old)
	h.awaitHeld("ana", 0)
	require.Equal(t, []string{"._Café.txt", "Café.txt"}, h.names())
	require.Equal(t, "under another case", h.colleague.Read("Café.txt"))
	h.do("ANA", `rename SHARED\café.txt Shared\CAFÉ.txt`)
	h.sync("ana")
	require.Equal(t, []string{"._CAFÉ.txt", "CAFÉ.txt"}, h.names())

	c.do("open", "café.txt:AFP_Resource", "rw", "open")
	c.do("write", "café.txt:AFP_Resource", 0, first)
	c.vanish()
	h.awaitHeld("ana", 1)
	require.True(t, strings.HasSuffix(h.colleague.Read("._CAFÉ.txt"), old))
}

func TestAFileOpensWhileAColleagueReplacesIt(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.save("busy", "0\n", "ana")
	c := h.connect("ana")
	saves := exec.Command("sh", "-c", `for i in $(seq 200); do echo $i >"$0"; sleep 0.01; done`, h.colleague.Path("busy"))
	require.NoError(t, saves.Start())
	defer func() { _ = saves.Wait() }()
	for last, began := 0, time.Now(); last < 200; {
		read, err := strconv.Atoi(strings.TrimSuffix(c.do("load", "busy"), "\n"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, read, last)
		require.Less(t, time.Since(began), patience)
		last = read
	}
}
