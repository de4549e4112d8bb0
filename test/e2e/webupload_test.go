package e2e

import (
	"errors"
	"io"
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

func TestARuleThatComesDuringAnUploadStopsIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana, address := s.Device(1), s.signIn("ana"), s.address+"/f/shared/rushes.raw"
	const size = 8 * wire.BlockSize // More than sockets buffer, so the front has begun.
	body, feed := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, address, body)
	require.NoError(t, err)
	request.ContentLength = size
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := ana.Do(request); err == nil {
			status <- response.StatusCode
			response.Body.Close()
		}
	}()
	_, err = feed.Write(make([]byte, size-1))
	require.NoError(t, err)
	colleague.Write(".vouchignore", "*.raw\n")
	colleague.Wait()
	_, err = feed.Write([]byte{0})
	require.NoError(t, errors.Join(err, feed.Close()))
	require.Equal(t, http.StatusConflict, <-status)
	ana.fetch(404, address)
}
