package smb_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletingATreeSparesWhatALinkInItLeadsTo(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	require.NoError(t, errors.Join(
		os.Mkdir(h.colleague.Path("assets"), 0o755), os.Mkdir(h.colleague.Path("old"), 0o755), os.Symlink("../assets", h.colleague.Path("old/assets")),
	))
	h.save("assets/texture", "real work", "ana")
	h.do("ana", "deltree shared/old")
	h.sync("ana")
	require.Equal(t, []string{"assets"}, h.names())
	require.Equal(t, "real work", h.colleague.Read("assets/texture"))
}

func TestNoLinkTakesATreeIntoAnotherFolder(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.bed.RunAdmin("folder", "create", "private").OK()
	h.bed.RunAdmin("member", "add", "private", "user:ana").OK()
	h.await("the folder", func() bool { return h.smbclient("ana", password, "put "+h.file("secret")+` private\plan`).Run() == nil })
	require.NoError(t, os.Mkdir(h.colleague.Path("old"), 0o755))
	for name, target := range map[string]string{"all": "../../private", "one": "../../private/plan", "chain": "one", "kept": "../kept", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, h.colleague.Path("old/"+name)))
	}
	h.save("kept", "of this folder", "ana")

	copied := h.copyOut("ana", "old")
	require.Len(t, copied, 5)
	require.Contains(t, copied, "of this folder")
	require.NotContains(t, copied, "secret")
	h.do("ana", "deltree shared/old")
	h.sync("ana")
	require.Equal(t, []string{"kept"}, h.names())
	require.Contains(t, h.do("ana", `get private\plan -`), "secret")
}

func TestALinkToADirectoryIsAMacsLinkThatPathsPassThrough(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	require.NoError(t, errors.Join(os.Mkdir(h.colleague.Path("v3"), 0o755), os.Symlink("v3", h.colleague.Path("latest")), os.Symlink("later", h.colleague.Path("early"))))
	h.save("v3/frame", "rendered", "ana")
	ana := h.connect("ana")
	require.Equal(t, fmt.Sprintf("%-1067s", "XSym\n0002\n43a03299a3c3fed3d8ce7b820f3aca81\nv3\n"), ana.do("load", "latest"))
	require.Equal(t, "rendered", ana.do("load", `latest\frame`))
	ana.do("save", `latest\notes`, "through it")
	_, status := ana.try("save", "latest", "over it")
	require.NotZero(t, status)

	require.Contains(t, ana.do("load", "early"), "XSym")
	h.save("later", "now a file", "ana")
	require.Equal(t, "now a file", ana.do("load", "early"))

	ana.do("rename", "latest", "newest")
	h.sync("ana")
	require.Equal(t, "through it", h.colleague.Read("newest/notes"))
}

func TestALockOnANewNameIgnoresCaseOnAShare(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.colleague.Run("lock", h.colleague.Path("cover.psd")).OK()
	h.save("marker", "", "ana")
	ana := h.connect("ana")
	h.await("the lock", func() bool { return len(h.on("ana", "locks", "--json").OK()) > len("[]\n") })
	_, status := ana.try("save", "cover.psd", "mine")
	require.NotZero(t, status)
	_, status = ana.try("save", "Cover.psd", "mine")
	require.NotZero(t, status)
	ana.do("save", "other", "mine")
	_, status = ana.try("rename", "other", "COVER.psd")
	require.NotZero(t, status)
}

func TestAShareOpensThePast(t *testing.T) {
	t.Parallel()
	h := start(t, "ana")
	h.save("cover.psd", "then")
	h.colleague.Run("label", "add", h.colleague.Path(""), "v1").OK()
	then := time.Now()
	h.save("cover.psd", "now", "ana")
	ana := h.connect("ana")
	require.Equal(t, "v1", ana.do("list", ".vouchpast"))
	require.Equal(t, "cover.psd", ana.do("list", `.vouchpast\v1`))
	require.Equal(t, "then", ana.do("load", `.vouchpast\v1\cover.psd`))
	require.Equal(t, "then", ana.do("load", `.VouchPast\V1\COVER.PSD`))
	require.Equal(t, "then", ana.do("load", `.vouchpast\`+then.Format("2006-01-02T150405.000000Z0700")+`\cover.psd`))
	ana.fails(notFound, "load", `.vouchpast\v1\absent`)
	_, status := ana.try("save", `.vouchpast\v1\cover.psd`, "changed")
	require.NotZero(t, status)
}
