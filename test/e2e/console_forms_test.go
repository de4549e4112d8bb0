package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/console"
	"vouch/internal/testbed"
)

func TestAFormReachesOnlyWhatItsPageShowed(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	admin := func(args ...string) string { return bed.RunAdmin(args...).OK() }
	admin("folder", "create", "proj")
	admin("group", "add", "farm")
	admin("user", "add", "ana", "ben")
	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	open := func(page string) string { return b.visit(chromedp.Navigate(address + page)) }

	open("/folder?name=proj")
	admin("folder", "rename", "proj", "old")
	admin("folder", "create", "proj")
	require.Contains(t, b.visit(fill("confirm", "proj"), click("#delete button")), "has been renamed")
	require.Contains(t, admin("folder", "list"), "proj")

	open("/group?name=farm")
	admin("group", "rename", "farm", "crew")
	require.Contains(t, b.visit(click("#add-token button")), "has been renamed")
	require.NotRegexp(t, `(?m)^farm`, admin("group", "list"))

	open("/user?name=ben")
	require.Contains(t, b.visit(fill("device", "laptop"), click("#invite button")), "A token for laptop")
	require.Contains(t, b.visit(chromedp.Reload()), "sent already")
	open("/user?name=ana")
	require.Contains(t, b.visit(fill("device", "laptop"), click("#invite button")), "already exists")
	require.Contains(t, open("/user?name=ben"), "laptop")
	require.Contains(t, b.visit(fill("device", "laptop"), click("#invite button")), "A token for laptop", "a lost token can be replaced")

	open("/group?name=crew")
	b.visit(fill("names", "ana ana"), click("#join button"))
	b.visit(fill("folder", "proj"), fill("until", "for good"), click("#grant button"))
	admin("member", "add", "proj", "user:ana")
	open("/folder?name=proj")
	require.Contains(t, b.visit(click(`[data-key="user:ana"] button`)), `still has "proj", through group:crew`)
}

func TestAViewerSeesWhatIsSoAndSpoilsNoPreview(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d, before := bed.Device(1), time.Now().UTC().Format("2006-01-02T15:04:05.000")
	d.Write("doc", "top")
	d.Write("art/shared/doc", "the inner one")
	hold(t, d, "half.psd", "half")
	soon(t, "the servers know of it", func() bool { return len(heldOn(bed, "dev1")) == 1 })
	address, password, _ := startConsole(t, bed)
	viewers, err := os.ReadFile(filepath.Join(bed.Admin, console.ViewerPasswordFile))
	require.NoError(t, err)
	admin, viewer := startBrowser(t), startBrowser(t)
	admin.logIn(address, password)
	viewer.logIn(address, strings.TrimSpace(string(viewers)))

	require.Contains(t, viewer.visit(chromedp.Navigate(address+"/device?name=dev1")), "half.psd")
	require.NotContains(t, viewer.text(), "Accept the ticked")
	require.Contains(t, viewer.visit(chromedp.Navigate(address+"/history?folder=shared&path=art/shared/doc+")), "13 B")

	preview := chromedp.Navigate(address + "/rewind?folder=shared&to=" + before)
	admin.visit(preview)
	for range 9 {
		require.Contains(t, viewer.visit(preview), "Nothing has changed yet")
	}
	require.Contains(t, admin.visit(click("#apply")), "Rewound")
}
