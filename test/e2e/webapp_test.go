package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

// until waits for a condition in the page.
func (b browser) until(condition string) {
	b.t.Helper()
	for {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		if require.NoError(b.t, err, condition); holds {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b browser) untilItSays(text string) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.body.textContent.includes(%q)", text))
}

func (b browser) drop(paths ...string) {
	for _, step := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		data := &input.DragData{Items: []*input.DragDataItem{}, Files: paths, DragOperationsMask: 1}
		_, err := chromedp.Call(b.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: step, X: 600, Y: 300, Data: data})
		require.NoError(b.t, err)
	}
}

func TestAPersonDoesTheirJobsInABrowser(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="document.body.remove()">`
	s := startSite(t, 1)
	laptop, b, desktop, folder := s.Device(1), startBrowser(t), t.TempDir(), s.address+"/f/shared/"
	s.RunAdmin("user", "assign", "ana", "dev1").OK()
	film, err := os.ReadFile("testdata/film.webm")
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(laptop.Path("old/sub"), 0o755))
	for name, content := range map[string]string{"1.png": smallPNG(t), "2.webm": string(film), "10" + markup + ".html": markup, "notes.txt": "first", "old/sub/kept": "kept"} {
		laptop.Write(name, content)
	}
	laptop.Wait()
	require.NoError(t, os.RemoveAll(laptop.Path("old")))
	hold(t, laptop, "frame", "half")
	b.visit(chromedp.Navigate(s.invite("ana")))
	b.visit(click("main button"))

	t.Log("Looking, by keyboard")
	b.visit(click(".folders a"))
	b.until(`document.querySelector(".picture img").naturalWidth === 480`)
	b.visit(chromedp.KeyEvent(kb.ArrowDown + kb.Enter))
	b.until(`document.querySelector(".stage img").naturalWidth === 960`)
	b.visit(chromedp.KeyEvent(kb.ArrowRight))
	b.until(`(film = document.querySelector("video")).duration === 20 && (film.currentTime = 15)`)
	b.until(`!film.seeking && film.readyState >= 2 && film.currentTime === 15`)
	require.Contains(t, b.visit(chromedp.KeyEvent(kb.ArrowRight)), markup+".html")
	b.until(fmt.Sprintf(`document.querySelector("pre").textContent === %q`, markup))
	b.visit(chromedp.KeyEvent("/"), fill("q", "NOTES"), chromedp.KeyEvent(kb.Enter))

	t.Log("An upload that is stale by its download, on a fresh page")
	_, err = chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: desktop})
	require.NoError(t, err)
	require.NoError(t, chromedp.Do(b.ctx, click(".act a")))
	notes := filepath.Join(desktop, "notes.txt")
	soon(t, "it is downloaded", func() bool {
		content, _ := os.ReadFile(notes)
		return string(content) == "first"
	})
	laptop.Write("notes.txt", "second")
	laptop.Wait()
	require.NoError(t, os.MkdirAll(desktop+"/shots/empty", 0o755))
	for _, path := range []string{notes, desktop + "/shots/50% #1?"} {
		require.NoError(t, os.WriteFile(path, []byte("dropped"), 0o644))
	}
	b.visit(chromedp.Navigate(folder))
	b.drop(notes, desktop+"/shots")
	b.untilItSays("Saved 3 of 3")
	b.untilItSays("notes (conflict from ana")
	laptop.Wait()
	require.Equal(t, []string{"second", "dropped"}, []string{laptop.Read("notes.txt"), laptop.Read("shots/50% #1?")})
	require.DirExists(t, laptop.Path("shots/empty"))

	t.Log("Settling")
	laptop.Write("cut.png", smallPNG(t)[:100])
	laptop.Wait()
	soon(t, "the held file is listed", func() bool { return len(heldOn(s.Bed, "dev1")) == 1 })
	b.visit(click(`nav [href="/attention"]`))
	b.visit(click("[value=keep-copy]"))
	b.visit(click(`[action$="cut.png"] [value=accept]`))
	require.NotContains(t, b.text(), "vouch accept", "a browser has buttons")
	b.visit(click(`[action="/held"] [value=accept]`))
	soon(t, "the held file is sent", func() bool { return laptop.Status().Held == 0 })
	laptop.Wait()
	require.Equal(t, "shared: synced\n", laptop.Run("status", laptop.Path("")).OK())
	require.Equal(t, "dropped", laptop.Read("notes.txt"))

	t.Log("Restoring")
	b.visit(chromedp.Navigate(folder + "?deleted"))
	b.visit(click(`[action$="/old"] button`))
	b.visit(chromedp.Navigate(folder + "notes.txt"))
	b.visit(click(".history li:last-child button"))
	laptop.Wait()
	require.Equal(t, []string{"first", "kept", "half"}, []string{laptop.Read("notes.txt"), laptop.Read("old/sub/kept"), laptop.Read("frame")})

	t.Log("Sharing, at a phone's width")
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(360, 700)))
	for _, page := range []string{"/", "/attention", "/search?q=o", "/f/shared/", "/f/shared/notes.txt"} {
		b.visit(chromedp.Navigate(s.address + page))
		b.until(`document.documentElement.scrollWidth <= 360`)
	}
	b.visit(click("[data-open=share]"), fill("password", "sesame"), click("[value=share]"))
	link := firstMatch(t, `(http\S+)`, laptop.Run("link", "list").OK())
	require.NotContains(t, b.visit(chromedp.Navigate(link)), "notes.txt")
	b.visit(fill("password", "sesame"), click("main button"))
	b.untilItSays("first")
	b.visit(chromedp.Navigate(s.address + "/links"))
	b.visit(click("[name=url]"))
	require.Contains(t, b.visit(chromedp.Navigate(link)), "taken back")
}

func TestNothingIsSettledWhileAPersonsDeviceKeepsWorkBack(t *testing.T) {
	t.Parallel()
	s := startSite(t, 2)
	colleague, laptop, b := s.Device(1), s.Device(2), startBrowser(t)
	s.RunAdmin("user", "assign", "ana", laptop.Name).OK()
	s.RunAdmin("device", "add", "yet-to-enrol", "--user", "ana").OK()
	s.RunAdmin("folder", "threshold", "shared", "1").OK()
	for _, name := range []string{"one", "two"} {
		colleague.Write(name, "theirs")
	}
	s.Sync()
	b.visit(chromedp.Navigate(s.invite("ana")))
	b.visit(click("main button"))
	shows := func(count int, text string) {
		t.Helper()
		page := b.visit(chromedp.Navigate(s.address + "/attention"))
		require.Contains(t, page, text)
		require.Equal(t, count == 0, strings.Contains(page, "All is settled"))
		b.until(fmt.Sprintf(`document.querySelector("#count").textContent === "%d"`, count))
	}
	shows(0, "All is settled")

	for _, name := range []string{"one", "two"} {
		require.NoError(t, os.Remove(laptop.Path(name)))
		laptop.WaitOrBrake()
	}
	shows(1, "dev2 sends nothing in shared")
	laptop.Run("approve", laptop.Path("")).OK()
	laptop.Wait()
	shows(0, "All is settled")

	s.RunAdmin("device", "freeze", laptop.Name).OK()
	shows(1, "dev2 sends nothing in any folder")
}

func TestToSettleCountsWhatADeviceDoesNotShare(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	laptop, ana := s.Device(1), s.signIn("ana")
	s.RunAdmin("user", "assign", "ana", laptop.Name).OK()
	says := func(text string) func() bool {
		return func() bool { return strings.Contains(ana.fetch(200, s.address+"/attention"), text) }
	}
	laptop.Write(".env", "TOKEN=1")
	soon(t, "it is shown", says("dev1 keeps some files to itself"))
	require.False(t, says("All is settled")())
	require.False(t, says(".env")())
	require.Contains(t, s.RunAdmin("cluster", "status").OK(), "0 with held files", "it is no alarm")
	laptop.Write(".vouchignore", ".env\n")
	soon(t, "it is settled", says("All is settled"))
}
