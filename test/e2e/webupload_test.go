package e2e

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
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

func TestNothingIsPutUnderALockedNewDirectory(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana, folder := s.Device(1), s.signIn("ana"), s.address+"/f/shared/"
	colleague.Run("lock", colleague.Path("v003")).OK()
	require.Contains(t, ana.ask(409, http.MethodPut, folder+"v003/frame", "mine"), "locked by dev1")
	require.Contains(t, ana.ask(409, http.MethodPut, folder+"v003/deep/", ""), "locked by dev1")
	require.Contains(t, ana.submit(409, folder, "do", "mkdir", "name", "v003"), "locked by dev1")
	require.NotContains(t, ana.fetch(200, folder), "v003")
	require.NotContains(t, ana.ask(200, http.MethodPut, folder+"v004/frame", "mine"), `"conflict"`)
	colleague.Run("unlock", colleague.Path("v003")).OK()
	require.NotContains(t, ana.ask(200, http.MethodPut, folder+"v003/frame", "mine"), `"conflict"`)
}

func TestAnUploadSaysWhyItIsAConflictCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana := s.Device(1), s.signIn("ana")
	colleague.Write("file", "theirs")
	require.NoError(t, errors.Join(os.Mkdir(colleague.Path("directory"), 0o755), os.Symlink("file", colleague.Path("link"))))
	colleague.Wait()
	colleague.Run("lock", colleague.Path("new")).OK()
	for name, reason := range map[string]string{"file": "had changed", "directory": "a directory has", "link": "a symbolic link has", "new": "locked by dev1"} {
		require.Contains(t, ana.ask(200, http.MethodPut, s.address+"/f/shared/"+name, "mine"), reason)
	}
}

func TestANewNameThatADeviceWouldKeepToItselfIsAskedAbout(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana, folder := s.Device(1), s.signIn("ana"), s.address+"/f/shared/"
	colleague.Write(".vouchignore", "/app/*.cache\n")
	colleague.Wait()
	ana.ask(200, http.MethodPut, folder+"app/settings", "key")
	rename := func(status int, from, to string) string {
		t.Helper()
		shown := firstMatch(t, `name="shown" value="([^"]*)"`, ana.fetch(200, folder+from))
		form := url.Values{"do": {"rename"}, "shown": {shown}, "name": {to}}.Encode()
		return ana.ask(status, http.MethodPost, folder+from, form, "Content-Type", "application/x-www-form-urlencoded", "Accept", "text/html")
	}
	require.Contains(t, rename(409, "app/settings", "a.cache"), "ignores")
	require.Contains(t, rename(409, "app", ".ssh"), "secret")
	require.Contains(t, ana.submit(409, folder+"app/", "do", "mkdir", "name", ".aws"), "secret")
	rename(200, "app/settings", "plain")
	question := rename(409, "app/plain", ".env")
	ana.fetch(404, folder+"app/.env")

	answer := []string{firstMatch(t, `<button name="(\w+)">Do it anyway`, question), ""}
	for _, field := range []string{"do", "shown", "name"} {
		answer = append(answer, field, firstMatch(t, `name="`+field+`" value="([^"]*)"`, question))
	}
	ana.submit(200, folder+"app/plain", answer...)
	colleague.Wait()
	require.Equal(t, "key", colleague.Read("app/.env"))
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
