package e2e

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
	"vouch/internal/testbed"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

func TestTheDemoSignsANewcomerInAndKeepsItsLinks(t *testing.T) {
	t.Parallel()
	testbed.TakeSlot(t)
	config, v := demo.Config{Program: testbed.Program, Dir: t.TempDir()}, newTab(t)
	var link string
	for range 2 {
		layout, stop, err := demo.LaunchOutside(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(stop)
		if link == "" {
			require.NotContains(t, v.fetch(200, layout.Web), "shared")
			v.fetch(404, layout.WebSignIn+"x")
			require.Contains(t, v.fetch(200, layout.WebSignIn), "shared")
			v.ask(200, "PUT", layout.Web+"/f/shared/a.txt", "hello")
			link = firstMatch(t, `value="(http[^"]*)"`, v.submit(200, layout.Web+"/f/shared/a.txt", "do", "share", "expires", "1d"))

			admin := func(args ...string) string {
				return testbed.Run(t, append([]string{"admin", "--admin", layout.Admin}, args...)...).Stdout
			}
			assert.Regexp(t, `Devices: 0 enrolled, (0|unknown) connected`, admin("cluster", "status"))
			assert.NotContains(t, admin("device", "list"), "web-")
			assert.Contains(t, admin("device", "list", "--logins"), "web-")
		}
		require.Equal(t, "hello", newTab(t).fetch(200, link+"?download"))
		stop()
		require.NoError(t, os.Remove(filepath.Join(config.Dir, "layout.json")))
	}
}

func TestALinkGivesItsFileAndNothingElse(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, 2), newTab(t)
	author, large := s.Device(1), strings.Repeat("0123456789", wire.BlockSize/9)
	require.NoError(t, os.MkdirAll(author.Path("out/sub"), 0o755))
	require.NoError(t, os.Symlink("../private", author.Path("out/leak")))
	for name, content := range map[string]string{"private": "private", "out/sub/<b>é #1": "odd", "out/large": large, "out/a.txt": "first", "out/.env": "key"} {
		author.Write(name, content)
	}
	author.Run("accept", author.Path("out/.env")).OK()
	tree, file := linkTo(author, "out"), linkTo(author, "out/a.txt")
	author.Run("link", "add", author.Path("out/leak")).Fails(1, "symbolic link")
	author.Run("link", "add", author.Path("typo")).Fails(1, "no such file")
	author.Run("link", "add", author.Path("out"), "--expires", "0s").Fails(2, "duration")

	require.Equal(t, map[string]string{"a.txt": "first", "large": large, "sub/": "", "sub/<b>é #1": "odd"}, unzipped(t, v.fetch(200, tree+"?download")))
	require.Equal(t, "odd", v.fetch(200, tree+"/sub/%3Cb%3E%C3%A9%20%231"))
	require.NotContains(t, v.fetch(200, tree+"/sub"), "<b>é")
	require.Equal(t, large[4194300:4194311], v.fetch(206, tree+"/large?download", "Range", "bytes=4194300-4194310"))
	for _, outside := range []string{"/leak", "/leak/x", "/../private", "/%2e%2e/private", "/sub/..%2f..%2fprivate", "/.env", "/a.txt/x", "x"} {
		v.fetch(404, tree+outside+"?download")
	}
	require.NotContains(t, v.fetch(200, file+"?download&revision="+author.History("private")[0].Revision), "private")

	author.Write("out/new", "second")
	author.Wait()
	require.NoError(t, os.Rename(author.Path("out/new"), author.Path("out/a.txt")))
	require.NoError(t, os.Rename(author.Path("out"), author.Path("final")))
	author.Wait()
	var rows []weblink.Row
	author.Run("link", "list", "--json").JSON(&rows)
	require.Equal(t, []string{tree, "shared/final", file, "shared/final/a.txt"}, []string{rows[0].URL, rows[0].Path, rows[1].URL, rows[1].Path})
	s.Device(2).Run("link", "remove", tree).Fails(1, "no such link")
	author.Run("link", "remove", tree).OK()
	v.fetch(404, tree)

	s.Shutdown("dev1")
	s.RunAdmin("folder", "rename", "shared", "film").OK()
	require.Equal(t, "second", v.fetch(200, file+"?download"))
	require.Equal(t, 2, strings.Count(s.RunAdmin("activity", "--action", "download", "--device", rows[1].Name).OK(), "a.txt"))
	everyones := s.RunAdmin("link", "list", "--json").OK()
	require.Contains(t, everyones, "film/final/a.txt")
	require.NotContains(t, everyones, file[len(file)-26:])
	s.RunAdmin("member", "remove", "film", "dev1").OK()
	s.RunAdmin("member", "add", "film", "dev1").OK()
	require.Contains(t, s.RunAdmin("audit").OK(), "end "+rows[1].Name)
	v.fetch(404, file+"?download")
}

func TestALinkNeedsItsPasswordAndEndsWithAPurge(t *testing.T) {
	t.Parallel()
	s, v, password := startSite(t, 1), newTab(t), filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(password, []byte(" sé:same\n"), 0o600))
	s.Device(1).Write("a.txt", "bytes")
	link := linkTo(s.Device(1), "a.txt", "--password-file", password)
	as := func(password string) string {
		return "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+password))
	}
	require.NotContains(t, v.fetch(401, link), "a.txt")
	v.fetch(401, link+"?download", "Authorization", as("sé:same"))
	require.Equal(t, "bytes", v.fetch(200, link+"?download", "Authorization", as(" se\u0301:same")))
	v.submit(401, link, "password", "guess")
	v.submit(200, link, "password", " sé:same")
	require.Equal(t, "bytes", v.fetch(200, link+"?download"))
	v.fetch(401, linkTo(s.Device(1), "a.txt", "--password-file", password))

	s.RunAdmin("purge", "shared/a.txt", "--yes").OK()
	s.Device(1).Wait()
	s.Device(1).Write("a.txt", "another file")
	s.Device(1).Wait()
	v.fetch(404, link+"?download")
}

func TestALinkToARevisionGivesThatUntilAPurge(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, 1), newTab(t)
	author := s.Device(1)
	for _, name := range []string{"cut.txt", "other"} {
		author.Write(name, "first of "+name)
		author.Wait()
	}
	author.Write("cut.txt", "second")
	first, foreign := author.History("cut.txt")[0].Revision, author.History("other")[0].Revision
	fixed, newest := linkTo(author, "cut.txt", "--revision", first[:8]), linkTo(author, "cut.txt")
	author.Run("link", "add", author.Path("cut.txt"), "--revision", foreign).Fails(1, "no revision")
	s.signIn("ana").submit(400, s.address+"/f/shared/cut.txt", "do", "share", "expires", "1d", "revision", foreign)
	require.Equal(t, []string{"first of cut.txt", "second"}, []string{v.fetch(200, fixed+"?download"), v.fetch(200, newest+"?download")})
	v.fetch(404, fixed+"/other")

	require.NoError(t, os.Remove(author.Path("cut.txt")))
	author.Wait()
	v.fetch(404, newest+"?download")
	require.Equal(t, "of", v.fetch(206, fixed+"?download", "Range", "bytes=6-7"))
	s.RunAdmin("purge", "shared/cut.txt", "--yes").OK()
	v.fetch(404, fixed+"?download")
}

func TestAFoldersPolicyDecidesWhoMakesWhichLinks(t *testing.T) {
	t.Parallel()
	s, v := startSite(t, 2), newTab(t)
	writer, reader, ana := s.Device(1), s.Device(2), s.signIn("ana")
	writer.Write("a.txt", "bytes")
	s.Sync()
	s.RunAdmin("member", "add", "shared", reader.Name, "--read-only").OK()
	reader.Run("link", "add", reader.Path("a.txt")).Fails(1, "only those who may change")
	writer.Run("link", "add", writer.Path("a.txt"), "--expires", "never").Fails(1, "at most 365d")

	s.RunAdmin("folder", "sharing", "shared", "--by", "everyone").Fails(2, "nobody, writers or members")
	s.RunAdmin("folder", "sharing", "shared", "--by", "members").OK()
	require.Contains(t, s.RunAdmin("folder", "sharing", "shared", "--longest", "2d").OK(), "all members make links, for at most 2d")
	link := linkTo(reader, "a.txt")
	require.Equal(t, "bytes", v.fetch(200, link+"?download"))
	require.Contains(t, ana.fetch(200, s.address+"/f/shared/a.txt"), `<option value="2d" selected>2d</select>`)

	s.RunAdmin("folder", "sharing", "shared", "--password").OK()
	v.fetch(404, link+"?download")
	writer.Run("link", "add", writer.Path("a.txt")).Fails(1, "must have a password")
	s.RunAdmin("folder", "sharing", "shared", "--by", "nobody").OK()
	require.NotContains(t, ana.fetch(200, s.address+"/f/shared/a.txt"), "Create link")
	ana.submit(400, s.address+"/f/shared/a.txt", "do", "share", "expires", "1d", "password", "sesame")
}
