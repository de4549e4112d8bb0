package smb_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// copyOut has a login copy a directory to its own disk, and returns the copies' paths by their contents.
func (h *host) copyOut(login, directory string) map[string]string {
	disk, paths := h.t.TempDir(), map[string]string{}
	require.NotContains(h.t, h.do(login, fmt.Sprintf(`lcd %s; cd shared\%s; recurse; prompt; mget *`, disk, directory)), "NT_STATUS")
	require.NoError(h.t, fs.WalkDir(os.DirFS(disk), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(disk + "/" + path)
		paths[string(content)] = directory + `\` + strings.ReplaceAll(path, "/", `\`)
		return err
	}))
	return paths
}

func TestACopiedDirectoryLacksNoFileWhateverItsName(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	names := []string{
		"caf\xe9.txt", "caf\xe8.txt", "caf\uefe9.txt", "caf\ufffd.txt", "\xff/inner", "\xed\xa0\x80", "\uefc3\uefa9", "\uffff", "\U0001f3ac",
		"a:b", "a\uf022b", "\uf001\uf027", "\uf028", `*?"<>|\`, "Icon\r", "dot.", "space ", "CON", "nul.txt", "...",
	}
	require.NoError(t, os.MkdirAll(h.colleague.Path("d/\xff"), 0o755))
	for _, name := range names {
		h.colleague.Write("d/"+name, name)
	}
	h.sync("ana")
	require.ElementsMatch(t, names, slices.Collect(maps.Keys(h.copyOut("ana", "d"))))
}

func TestAnEscapedNameIsTheSameFile(t *testing.T) {
	t.Parallel()
	const stored, shown = "caf\xe9.doc", "caf\uefe9.doc"
	h := start(t, "ana")
	c := h.connect("ana")
	c.fails(notFound, "load", shown)
	for _, content := range []string{"new", "changed"} {
		c.do("watch", "")
		h.save(stored, content, "ana")
		require.Contains(t, c.do("changes", ""), shown)
		require.Equal(t, content, c.do("load", shown))
	}
	require.NoError(t, os.Symlink(stored, h.colleague.Path("link")))
	h.sync("ana")
	require.Equal(t, "changed", c.do("load", "link"))

	c.do("open", shown, "rw", "open", "deny-write")
	h.sync("ana")
	require.ErrorIs(t, os.WriteFile(h.colleague.Path(stored), nil, 0), fs.ErrPermission)
	c.do("close", shown)

	c.do("save", "~WRD0001.tmp", "by rename")
	c.do("rename", shown, "~WRL0002.tmp")
	c.do("rename", "~WRD0001.tmp", shown)
	c.do("delete", "~WRL0002.tmp")
	c.do("save", "caf\uefe8.doc", "another byte")
	c.do("save", "caf\ufffd.doc", "no byte")
	require.Equal(t, "by rename", c.do("load", strings.ToUpper(shown)))
	h.awaitHeld("ana", 0)
	require.Equal(t, []string{"caf\xe8.doc", stored, "caf\ufffd.doc", "link"}, h.names())
	require.Equal(t, "by rename", h.colleague.Read(stored))

	longest := strings.Repeat("\uefe9", 255)
	require.NoError(t, os.Rename(h.colleague.Path(stored), h.colleague.Path(strings.Repeat("\xe9", 255))))
	h.sync("ana")
	c.fails(notFound, "load", shown)
	require.Contains(t, c.do("list", ""), longest)
	require.Equal(t, "by rename", c.do("load", longest))
	c.do("delete", longest)
	require.NotContains(t, c.do("list", ""), longest)
}

func TestANameThatWindowsForbidsIsNotifiedAndIgnoresCase(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	require.NoError(t, os.Mkdir(h.colleague.Path("16:9"), 0o755))
	h.sync("ana")
	c := h.connect("ana")
	c.do("watch", "")
	h.save("16:9/final?", "theirs", "ana")
	assert.Contains(t, c.do("changes", ""), "16\uf0229\\final\uf025")
	require.Equal(t, "theirs", c.do("load", "16\uf0229\\FINAL\uf025"))
}

func TestANameLikeAResourceForksCanBeSavedAndIsListedUnlessItIsOne(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	c := h.connect("ana")
	h.do("ana", `mkdir shared\d; mkdir shared\d\sub`)
	names := []string{"._alone", "paired", "._paired", "._first", "first", "._._alone", "._sub", "._"}
	for _, name := range slices.Concat(names, names) {
		c.do("save", `d\`+name, name)
	}
	h.awaitHeld("ana", 0)
	for _, name := range names {
		require.Equal(t, name, h.colleague.Read("d/"+name))
		require.Equal(t, name, c.do("load", `d\`+name))
	}
	require.ElementsMatch(t, []string{"paired", "first", "._alone", "._._alone", "._sub", "._"}, slices.Collect(maps.Keys(h.copyOut("ana", "d"))))

	for i := range 10 {
		c.do("save", fmt.Sprintf(`d\%d`, i), "data")
		c.do("save", fmt.Sprintf(`d\%d:AFP_Resource`, i), "fork")
	}
	h.awaitHeld("ana", 0)
	run(t, "cp", "-r", h.colleague.Path("d"), h.colleague.Path("never-opened"))
	h.sync("ana")
	require.NotContains(t, h.do("ana", `deltree shared\never-opened; deltree shared\d`), "NT_STATUS")
	h.await("the directory to go", func() bool { return len(h.names()) == 0 })
}

func TestALinkThatLeadsOutOfAShareIsListed(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.colleague.Write("file", "")
	require.NoError(t, os.Symlink(h.colleague.Path("file"), h.colleague.Path("outside")))
	require.NoError(t, os.Symlink("nowhere", h.colleague.Path("dangling")))
	h.sync("ana")
	require.Equal(t, "dangling file outside", h.connect("ana").do("list", ""))
}
