package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestABrowserNamesTheUploadsThatARestoreHasLostAndSendsThemAgain(t *testing.T) {
	t.Parallel()
	const odd = `50% <b>late#?`
	s, b, desktop, archive := startSite(t, 1), startBrowser(t), t.TempDir(), t.TempDir()
	member, folder := s.Device(1), s.address+"/f/shared/"
	signIn := func() {
		b.visit(chromedp.Navigate(s.invite("ana")))
		b.visit(click("main button"))
	}
	file := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(desktop, name), []byte(content), 0o644))
		return filepath.Join(desktop, name)
	}
	upload := func(page, name, content string) {
		b.visit(chromedp.Navigate(page))
		b.drop(file(name, content))
		b.untilItSays("Saved 1 of 1")
	}
	signIn()
	upload(folder, "early", "in the backup")
	upload(folder, "edited", "first")
	s.RunAdmin("backup", archive).OK()
	upload(folder, "fetched", "a member has it")
	member.Wait()
	s.Shutdown(member.Name)
	upload(folder, "edited", "second")
	upload(folder, odd, "unwanted")
	s.RunAdmin("folder", "create", "later").OK()
	s.RunAdmin("member", "add", "later", "user:ana").OK()
	upload(s.address+"/f/later/", "orphan", "its folder is lost too")

	s.BeginRestore(archive)
	s.RunAdmin("restore", "load", archive).OK()
	s.RunAdmin("restore", "open", s.Dir, "--none-revoked").OK()
	s.Restart("gateway1")
	s.restartFront()
	signIn()
	counts := func(count string) { b.until(`document.querySelector("#count").textContent === "` + count + `"`) }
	counts("4")

	s.Restart(member.Name)
	soon(t, "the member is back", func() bool { return member.Run("status").Code == 0 })
	member.Wait()
	b.visit(chromedp.Navigate(s.address + "/attention"))
	counts("3")
	page := b.text()
	for _, text := range []string{"shared/edited is not", "shared/" + odd + " is not", "later/orphan is not", "The servers were restored"} {
		require.Contains(t, page, text)
	}
	require.NotContains(t, page, "All is settled")

	b.until(`(card = name => [...document.querySelectorAll(".lost")].find(c => c.textContent.includes(name)))("edited").id = "edited"`)
	require.NoError(t, chromedp.Do(b.ctx, chromedp.SetUploadFiles(chromedp.CSS("#edited input"), []string{file("edited", "second")})))
	counts("2")
	b.until(`card("orphan").querySelector("[name=again]").hidden && !card("orphan").querySelector("[name=forget]").click()`)
	counts("1")
	b.until(`!card("late#").querySelector("[name=forget]").click()`)
	counts("0")
	require.Contains(t, b.text(), "All is settled")
	member.Wait()
	require.Equal(t, "second", member.Read("edited"))
	require.Zero(t, member.Status().Conflicts)
	require.NotContains(t, member.Run("log", member.Path("edited")).OK(), "doubt")
}

func TestAReceiptTellsNothingOfAnotherFolderAndAsksForNoPurgedFile(t *testing.T) {
	t.Parallel()
	s := startSite(t, 0)
	ana, check := s.signIn("ana"), s.address+"/receipts"
	receipt := "[" + firstMatch(t, `"receipt":(\{.*?\})`, ana.ask(200, http.MethodPut, s.address+"/f/shared/pay", "secret")) + "]"
	require.JSONEq(t, "[null]", ana.ask(200, http.MethodPost, check, receipt))
	s.RunAdmin("user", "add", "eve").OK()
	require.JSONEq(t, `[{"name":"shared/pay"}]`, s.signIn("eve").ask(200, http.MethodPost, check, receipt))
	s.RunAdmin("purge", "shared/pay", "--yes").OK()
	require.JSONEq(t, "[null]", ana.ask(200, http.MethodPost, check, receipt))
	ana.ask(400, http.MethodPost, check, `[{"folder":1}]`)
}
