package e2e

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// audited returns the log's actions that hold a word, newest first.
func audited(bed *testbed.Bed, word string) (actions []string) {
	var entries []struct{ Actions []string }
	bed.RunAdmin("audit", "--json").JSON(&entries)
	for _, entry := range entries {
		if action := strings.Join(entry.Actions, "; "); strings.Contains(action, word) {
			actions = append(actions, action)
		}
	}
	return actions
}

// visitor is logged in to a console.
type visitor struct {
	t       *testing.T
	address string
	client  *http.Client
}

func logIn(t *testing.T, bed *testbed.Bed) visitor {
	address, password, _ := startConsole(t, bed)
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	v := visitor{t, address, &http.Client{Jar: jar}}
	v.post("/login", url.Values{"password": {password}})
	return v
}

// read waits for a rewind as its page does, and requires that reloading the page would send no form.
func (v visitor) read(response *http.Response, err error) string {
	require.NoError(v.t, err)
	defer response.Body.Close()
	require.Equal(v.t, http.MethodGet, response.Request.Method)
	body, err := io.ReadAll(response.Body)
	require.NoError(v.t, err)
	if strings.Contains(string(body), "Still rewinding") {
		return v.get(response.Request.URL.RequestURI())
	}
	return string(body)
}

func (v visitor) get(path string) string { return v.read(v.client.Get(v.address + path)) } //nolint:bodyclose // read closes it.

func (v visitor) post(path string, form url.Values) string {
	return v.read(v.client.PostForm(v.address+path, form)) //nolint:bodyclose // read closes it.
}

func TestTheAuditLogSaysWhatBecameOfARewind(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	healthy, sick, v := bed.Device(1), bed.Device(2), logIn(t, bed)
	healthy.Write("plain", "good")
	healthy.Write("built-on", "good")
	bed.Sync()
	moment := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(moment) + 10*time.Millisecond)
	sick.Write("plain", "junk")
	sick.Write("built-on", "junk")
	bed.Sync()
	healthy.Write("built-on", healthy.Read("built-on")+" and more")
	bed.Sync()
	address := "/rewind?folder=shared&to=" + moment.UTC().Format("2006-01-02T15:04:05") + "&device="
	preview := func() url.Values {
		page := v.get(address + "dev2+")
		require.Contains(t, page, "built-on")
		return url.Values{"preview": regexp.MustCompile(`name="preview" value="(\w+)"`).FindStringSubmatch(page)[1:]}
	}
	require.Contains(t, v.get(address+"dev22"), "no such device")

	form, down := preview(), []string{"block1", "block2", "block3"}
	for _, name := range down {
		bed.Kill(name)
	}
	for range 2 {
		require.Contains(t, v.post("/rewind", form), "stopped with 0 of 1 changes")
		log := audited(bed, "rewind")
		require.Len(t, log, 2)
		require.Regexp(t, "^failed: rewind", log[0])
		require.Regexp(t, "^starting: rewind", log[1])
	}

	for _, name := range down {
		bed.Restart(name)
		bed.AwaitReady(name)
	}
	form = preview()
	for range 2 {
		page := v.post("/rewind", form)
		require.Contains(t, page, "Made 1 of 1")
		require.Contains(t, page, "built-on")
		log := audited(bed, "rewind")
		require.Len(t, log, 4)
		require.Regexp(t, "^done: rewind.*1 of 1 changes.*1 left", log[0])
	}
	bed.Sync()
	require.Equal(t, "good", healthy.Read("plain"))
	require.NotContains(t, v.get(address+"dev2"), "nothing to undo")
}

func TestTheAuditLogClaimsNothingThatWasNotDone(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	v := logIn(t, bed)
	for range 2 {
		require.Contains(t, v.post("/revoke", url.Values{"name": {"dev1"}, "confirm": {"dev1"}}), "revoked")
	}
	require.Len(t, audited(bed, "revoke"), 1)

	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	bed.RunAdmin("add-admin", "ana", filepath.Join(file, "admin")).Fails(1, "not a directory")
	require.Empty(t, audited(bed, "ana"))
	bed.RunAdmin("add-admin", "ana", t.TempDir()).OK()
	require.Equal(t, []string{"add administrator ana"}, audited(bed, "ana"))
}
