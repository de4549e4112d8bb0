package e2e

import (
	"archive/zip"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/testbed"
	"vouch/internal/web"
	"vouch/internal/wire"
)

// site is a cluster with a web front in this process, where the race detector sees it. Its user ana may write the folder.
type site struct {
	*testbed.Bed
	t       testing.TB
	address string
	routes  *front
}

// front keeps its address through a restart.
type front struct{ atomic.Pointer[http.Handler] }

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) { (*f.Load()).ServeHTTP(w, r) }

func (s site) restartFront() {
	admin, err := cluster.OpenAdmin(s.Admin)
	require.NoError(s.t, err)
	s.t.Cleanup(admin.Close)
	s.routes.Store(new(web.Routes(s.t.Context(), admin)))
	web.Announce(s.t.Context(), admin, &wire.WebAddress{Url: s.address})
}

func startSite(t testing.TB, devices int) site {
	bed := testbed.Start(t, devices)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := site{bed, t, "http://" + listener.Addr().String(), new(front)}
	s.restartFront()
	go func() { _ = quiethttp.Serve(t.Context(), listener, s.routes) }()
	bed.RunAdmin("user", "add", "ana").OK()
	bed.RunAdmin("member", "add", "shared", "user:ana").OK()
	return s
}

func (s site) invite(user string) string {
	return strings.TrimSpace(s.RunAdmin("user", "invite", user).OK())
}

func (s site) signIn(user string) tab {
	v := newTab(s.t)
	v.submit(200, s.invite(user))
	return v
}

func linkTo(d testbed.Device, name string, flags ...string) string {
	return strings.TrimSpace(d.Run(append([]string{"link", "add", d.Path(name)}, flags...)...).OK())
}

// ask requires a status. headers are names and values in turn.
func (v tab) ask(status int, method, address, body string, headers ...string) string {
	v.t.Helper()
	request, err := http.NewRequestWithContext(v.t.Context(), method, address, strings.NewReader(body))
	require.NoError(v.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, text := v.read(v.Do(request))
	require.Equal(v.t, status, response.StatusCode, "%s %s: %.2000s", method, address, text)
	return text
}

func (v tab) fetch(status int, address string, headers ...string) string {
	v.t.Helper()
	return v.ask(status, http.MethodGet, address, "", headers...)
}

// submit sends a form, whose fields are names and values in turn.
func (v tab) submit(status int, address string, fields ...string) string {
	v.t.Helper()
	form := url.Values{}
	for i := 0; i < len(fields); i += 2 {
		form.Set(fields[i], fields[i+1])
	}
	return v.ask(status, http.MethodPost, address, form.Encode(), "Content-Type", "application/x-www-form-urlencoded")
}

func firstMatch(t testing.TB, pattern, text string) string {
	t.Helper()
	require.Regexp(t, pattern, text)
	return regexp.MustCompile(pattern).FindStringSubmatch(text)[1]
}

func unzipped(t testing.TB, archive string) map[string]string {
	reader, err := zip.NewReader(strings.NewReader(archive), int64(len(archive)))
	require.NoError(t, err)
	files := map[string]string{}
	for _, file := range reader.File {
		opened, err := file.Open()
		require.NoError(t, err)
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		files[file.Name] = string(content)
	}
	return files
}
