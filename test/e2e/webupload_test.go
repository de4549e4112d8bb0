package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnUploadWithOneOfVouchsOwnTokensIsAskedAbout(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	ana, folder, token := s.signIn("ana"), s.address+"/f/shared/", s.RunAdmin("device", "add", "laptop").OK()
	for _, content := range []string{token, "Enrol with " + token + strings.Repeat(" ", wire.BlockSize)} {
		require.Contains(t, ana.ask(409, http.MethodPut, folder+"notes.txt", content), `"question":true`)
	}
	ana.fetch(404, folder+"notes.txt")
	ana.ask(200, http.MethodPut, folder+"notes.txt?insist", token)
	require.Equal(t, token, ana.fetch(200, folder+"notes.txt?download"))
}

func TestAnUploadSaysThatItsDirectoryBecameAConflictCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana, folder := s.Device(1), s.signIn("ana"), s.address+"/f/shared/"
	colleague.Run("lock", colleague.Path("v003")).OK()
	require.Contains(t, ana.ask(200, http.MethodPut, folder+"v003/frame", "mine"), `"conflict"`)
	ana.fetch(404, folder+"v003/frame")
	require.NotContains(t, ana.ask(200, http.MethodPut, folder+"v004/frame", "mine"), `"conflict"`)
}

func TestUploadsThatMakeOneDirectoryAtOnceAreNoConflict(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	ana := s.signIn("ana")
	for _, name := range strings.Split("abcdefgh", "") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := ana
			v.t = t
			require.NotContains(t, v.ask(200, http.MethodPut, s.address+"/f/shared/new/deep/"+name, name), `"conflict"`)
			require.Equal(t, name, v.fetch(200, s.address+"/f/shared/new/deep/"+name+"?download"))
		})
	}
}
