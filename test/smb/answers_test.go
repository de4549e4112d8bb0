package smb_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAShareAnswersTruly(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	c := h.connect("ana")

	t.Log("names that only have one lower case are two files")
	for theirs, ours := range map[string]string{"İ": "i", "ẞ": "ß"} {
		h.save(theirs, "theirs", "ana")
		c.do("save", ours, "ours")
		h.awaitHeld("ana", 0)
		assert.Equal(t, "theirs", h.colleague.Read(theirs))
		assert.Contains(t, h.names(), ours)
	}

	t.Log("a secret that is kept back is counted")
	c.do("save", ".env", "KEY=1")
	h.await("the secret", func() bool { return h.status("ana").Unshared == 1 })
	assert.Regexp(t, `BRAKED +UNSHARED +STATE\n.* 0 +1 +\S*/`, h.run("list").OK())

	t.Log("a reader's rename is refused at once")
	h.save("plan.doc", "base", "ana")
	h.makeReader("ana", c)
	_, status := c.try("rename", "plan.doc", "~WRL0002.tmp")
	assert.NotZero(t, status)
	assert.Contains(t, c.do("list", ""), "plan.doc")

	t.Log("blank lines after a password are no part of it")
	h.run("password", "ana", "--password-file", h.file("another \r\n\r\n")).OK()
	assert.NoError(t, h.smbclient("ana", "another ", "ls").Run())
}

func TestAnOpenForTheMostAllowedGetsWhatItsLoginHas(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	c := h.connect("ana")
	h.colleague.Write("plan", "base")
	h.colleague.Write("final", "base")
	require.NoError(t, os.Chmod(h.colleague.Path("final"), 0o444))
	h.sync("ana")
	opens := func(name, content string, writing int) {
		t.Helper()
		c.do("open", name, "most", "open")
		require.Equal(t, content, c.do("read", name, 4))
		c.fails(writing, "write", name, 0, "edit")
		c.do("close", name)
	}
	opens("plan", "base", 0)
	opens("final", "base", accessDenied)
	h.awaitHeld("ana", 0)

	h.makeReader("ana", c)
	opens("plan", "edit", accessDenied)
	c.do("open", "", "most", "open")
	_, status := c.try("open", "plan", "most", "overwrite")
	require.NotZero(t, status)
	require.Equal(t, "edit", c.do("load", "plan"))
}

// makeReader returns once a login's client can write no more.
func (h *host) makeReader(login string, c *client) {
	h.bed.RunAdmin("member", "add", "shared", "user:"+login, "--read-only").OK()
	h.await("the loss of access", func() bool {
		_, status := c.try("save", "probe.tmp", "")
		return status != 0
	})
}
