package smb_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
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
	_, fault := os.Stat(h.colleague.Path("assets/texture"))
	known.Fails(t, "no such file", fault)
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
	var fault error
	if _, status := ana.try("save", "Cover.psd", "mine"); status == 0 {
		fault = errors.New("it took the name")
	}
	known.Fails(t, "it took the name", fault)
}
