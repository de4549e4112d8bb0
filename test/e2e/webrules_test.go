package e2e

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/png"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func smallPNG(t *testing.T) string {
	var picture bytes.Buffer
	require.NoError(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 960, 600))))
	return picture.String()
}

// longTar has more members than a quick check walks, and only zeros in them.
func longTar(t *testing.T) string {
	var data strings.Builder
	archive := tar.NewWriter(&data)
	for range 100 {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "silence", Size: 2048}))
		_, _ = archive.Write(make([]byte, 2048))
	}
	require.NoError(t, archive.Close())
	return data.String()
}

func TestALoginGetsNoMoreThanItsPersonHasNow(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.Device(1).Write("a.txt", "bytes")
	hold(t, s.Device(1), "frame", "half")
	s.RunAdmin("user", "add", "ben").OK()
	s.RunAdmin("folder", "create", "other").OK()
	s.RunAdmin("member", "add", "other", "user:ben", "--read-only").OK()
	invitation, ana, ben, file := s.invite("ana"), newTab(t), s.signIn("ben"), s.address+"/f/shared/a.txt"
	ana.fetch(200, invitation)
	ana.fetch(401, file+"?download")
	ana.submit(200, invitation)
	newTab(t).submit(404, invitation)

	ben.fetch(404, file+"?download")
	ben.fetch(404, s.address+"/f/other/?revision="+s.Device(1).History("a.txt")[0].Revision)
	require.NotContains(t, ben.fetch(200, s.address+"/search?q=a.t"), "a.txt")
	ben.ask(403, "PUT", s.address+"/f/other/new", "bytes")
	ben.submit(403, s.address+"/f/other/", "do", "mkdir", "name", "new")
	require.Contains(t, ana.submit(404, s.address+"/held", "device", "dev1"), "no such device")
	ana.ask(403, "PUT", file, "forged", "Sec-Fetch-Site", "cross-site")

	share := func(v tab) string {
		return firstMatch(t, `value="(http[^"]*)"`, v.submit(200, file, "do", "share", "expires", "365d"))
	}
	address, _ := url.Parse(s.address)
	earlier, cookies := share(ana), ana.Jar.Cookies(address)
	ana.submit(200, s.address+"/leave")
	ana.Jar.SetCookies(address, cookies)
	ana.fetch(401, file)
	ana = s.signIn("ana")
	later, unused := share(ana), s.invite("ana")
	require.Contains(t, ana.fetch(200, s.address+"/links"), earlier)
	ben.fetch(200, earlier)

	s.RunAdmin("user", "disable", "ana").OK()
	s.RunAdmin("user", "enable", "ana").OK()
	ana.fetch(401, file)
	for _, ended := range []string{earlier, later, unused} {
		ben.fetch(404, ended)
	}
}

func TestTheProviderSignsABrowserIn(t *testing.T) {
	t.Parallel()
	s, v := startStudio(t), newTab(t)
	s.setProvider()
	s.RunAdmin("user", "add", "ana").OK()
	s.RunAdmin("member", "add", "shared", "user:ana").OK()
	response, page := v.signIn(s.front+firstMatch(t, `href="(/enter[^"]*)"`, v.fetch(401, s.front+"/f/shared/")), "ana")
	require.Equal(t, s.front+"/f/shared/", response.Request.URL.String())
	require.Contains(t, page, "Upload")
}

// cutUpload sends more than a block of a file, and returns the answer to its early end.
func cutUpload(t *testing.T, v tab, address string) string {
	to, _ := url.Parse(address)
	conn, err := net.Dial("tcp", to.Host)
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\nCookie: %s\r\nContent-Length: %d\r\n\r\n%s", to.Path, to.Host, v.Jar.Cookies(to)[0], wire.BlockSize+2, make([]byte, wire.BlockSize+1))
	require.NoError(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	return string(answer)
}

func TestAnUploadMeetsTheRulesOfAnySave(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	colleague, ana, folder, picture := s.Device(1), s.signIn("ana"), s.address+"/f/shared/", smallPNG(t)
	for name, content := range map[string]string{"a.png": picture, "locked": "theirs", ".vouchignore": "*.cache\n", "one": strings.Repeat("prose ", 99), "two": strings.Repeat("verse ", 99)} {
		colleague.Write(name, content)
	}
	colleague.Wait()
	colleague.Run("lock", colleague.Path("locked")).OK()
	seen := "?seen=" + firstMatch(t, `data-seen="([^"]*)"`, ana.fetch(200, folder))
	put := func(status int, name, more, content string) string {
		t.Helper()
		return ana.ask(status, http.MethodPut, folder+name+seen+more, content)
	}

	require.NotContains(t, cutUpload(t, ana, folder+"cut/short"), "200 OK")
	require.Contains(t, put(409, "cut/.env", "", "key"), "secret")
	require.Contains(t, put(409, "cut/a.cache", "", "junk"), "ignores")
	require.Contains(t, put(409, "cut/.DS_Store", "", "junk"), "ignores")
	ana.fetch(404, folder+"cut")
	put(409, "a.png/under", "", "bytes")
	put(400, "a%00b", "", "bytes")
	put(200, ".env", "&insist", "key")

	require.Contains(t, put(409, "a.png", "", picture[:len(picture)/2]), "cut short")
	require.Contains(t, put(409, "a.png", "", ""), "cut short")
	require.Contains(t, put(200, "new.png", "", picture[:len(picture)/2]), "lacks the end")
	archive := longTar(t)
	require.NotContains(t, put(200, "a.tar", "", archive), "doubt")
	require.Contains(t, put(409, "a.png", "", archive[:len(archive)-1536]), "cut short")
	require.Contains(t, put(200, "locked", "", "mine"), "locked by dev1")

	s.RunAdmin("folder", "threshold", "shared", "1").OK()
	require.Contains(t, put(409, "two", "", "x"), `"braked":true`)
	require.Contains(t, ana.fetch(200, s.address+"/attention"), "The brake stopped it")
	ana.submit(200, folder, "do", "approve")
	put(200, "one", "&waited=3600000", "x")
	put(200, "two", "&waited=3600000", "x")

	large := strings.Repeat("0123456789", wire.BlockSize/4)
	put(200, "deep/er/large", "", large)
	colleague.Wait()
	require.True(t, large == colleague.Read("deep/er/large"))
	require.Equal(t, []string{picture, "theirs", "x"}, []string{colleague.Read("a.png"), colleague.Read("locked"), colleague.Read("two")})
	require.Contains(t, colleague.Run("status").OK(), "replaced a save by dev1")
	s.RunAdmin("folder", "quota", "shared", "1MB").OK()
	require.Contains(t, put(409, "more", "", "bytes"), "quota")
}
