package backup_test

import (
	"context"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/testbed"
	"vouch/internal/web"
	"vouch/internal/wire"
)

// upload is a new person's, through the web app.
func upload(t *testing.T, bed *testbed.Bed, name, content string) {
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	front := httptest.NewServer(web.Routes(ctx, admin))
	defer front.Close()
	web.Announce(ctx, admin, &wire.WebAddress{Url: front.URL})
	bed.RunAdmin("user", "add", "ana").OK()
	bed.RunAdmin("member", "add", "shared", "user:ana").OK()

	browser := front.Client()
	browser.Jar, err = cookiejar.New(nil)
	require.NoError(t, err)
	send := func(method, address, body string) {
		request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
		require.NoError(t, err)
		response, err := browser.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	send(http.MethodPost, strings.TrimSpace(bed.RunAdmin("user", "invite", "ana").OK()), "")
	send(http.MethodPut, front.URL+"/f/shared/"+name, content)
}

func TestAnUploadAfterABackupOutlastsItsRestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	member := bed.Device(1)
	take(bed, archive)
	upload(t, bed, "late", "uploaded")
	member.Wait()
	require.Equal(t, "uploaded", member.Read("late"))
	bed.Shutdown(member.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, member)
	member.Wait()

	var kept []struct{ ID string }
	member.Run("quarantine", "list", "--json").JSON(&kept)
	require.Empty(t, kept)
	require.Equal(t, "uploaded", member.Read("late"))
	require.Len(t, member.History("late"), 1)
}

func TestARestoreEndsLinksAndKeepsALaterPolicy(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	member := bed.Device(1)
	upload(t, bed, "a.txt", "uploaded")
	member.Wait()
	member.Run("link", "add", member.Path("a.txt")).OK()
	require.Contains(t, bed.RunAdmin("link", "list").OK(), "a.txt")
	take(bed, archive)
	bed.RunAdmin("folder", "sharing", "shared", "--by", "nobody").OK()
	bed.Shutdown(member.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	require.NotContains(t, bed.RunAdmin("link", "list").OK(), "a.txt")
	require.Contains(t, bed.RunAdmin("folder", "sharing", "shared").OK(), "nobody")
}
