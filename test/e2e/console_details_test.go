package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestHistoryFollowsARenamedFileAndItsTimesCanBeRewoundTo(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	require.NoError(t, os.Mkdir(d.Path("old"), 0o755))
	d.Wait()
	d.Write("old/draft.txt", "good")
	d.Wait()
	d.Write("old/draft.txt", "worse")
	d.Wait()
	require.NoError(t, os.Rename(d.Path("old/draft.txt"), d.Path("old/final.txt")))
	require.NoError(t, os.Rename(d.Path("old"), d.Path("new")))
	d.Wait()

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.visit(chromedp.Navigate(address + "/history?folder=shared&path=old/draft.txt"))
	require.Contains(t, b.visit(fill("password", password), click("button")), "new/final.txt")
	b.visit(click(`td a[href^="/history"]`))
	page := b.visit(click(`td a[href*="draft.txt"]`))
	b.keep("renamed")
	require.Contains(t, page, "shared / new/final.txt")

	good := regexp.MustCompile(`\d{4}-\d\d-\d\d [\d:.]+`).FindString(page)
	b.visit(chromedp.Navigate(address + "/folder?name=shared"))
	require.True(t, b.holds(`(document.querySelector("[name=to]").value = "`+strings.Replace(good, " ", "T", 1)+`") != ""`))
	b.visit(click("#preview"))
	b.visit(click("#apply"))
	d.Wait()
	require.Equal(t, "good", d.Read("old/draft.txt"))

	require.Contains(t, b.visit(chromedp.Navigate(address+"/login")), "meta1")
	require.Contains(t, b.visit(chromedp.Navigate(address+"/folders?prefix=SHA")), "shared")
}

func TestRevokingShowsWhenTheDeviceWasLastSeenAndSparesItsReplacement(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	bed.Sync()
	connected := time.Now()
	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)

	b.visit(chromedp.Navigate(address + "/device?name=dev2"))
	bed.RunAdmin("device", "revoke", "dev2").OK()
	bed.RunAdmin("device", "add", "dev2").OK()
	require.Contains(t, b.visit(fill("confirm", "dev2"), click("#revoke")), "Nothing was revoked")
	require.Equal(t, "invited", listDevices(bed)[1].State)

	soon(t, "a second has begun since it connected", func() bool { return time.Since(connected) > time.Second })
	inUse := time.Now().UTC().Format(time.DateTime)
	b.visit(chromedp.Navigate(address + "/device?name=dev1"))
	_, seen, _ := strings.Cut(b.visit(fill("confirm", "dev1"), click("#revoke")), "Last seen: 2")
	require.GreaterOrEqual(t, "2"+seen, inUse)
}
