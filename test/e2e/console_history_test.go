package e2e

import (
	"fmt"
	"net/url"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestHistoryTakesPastedPathsSaysWhatChangedAndOpensAtTheLatest(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	d, other := bed.Device(1), bed.Device(2)
	const name = "two  spaces (1).txt"
	for _, text := range []string{"one", "two"} {
		d.Write("draft", text)
		d.Wait()
	}
	require.NoError(t, os.Rename(d.Path("draft"), d.Path(name)))
	d.Wait()
	require.NoError(t, os.Chmod(d.Path(name), 0o700))
	for i := range 101 {
		d.Write("long", fmt.Sprintf("%*d", i+1, 0))
	}
	bed.Sync()
	other.Run("pause").OK()
	other.Write("long", "theirs")
	d.Write("long", "mine")
	d.Wait()
	other.Run("resume").OK()
	bed.Sync()

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	history := func(path string) string {
		return b.visit(chromedp.Navigate(address + "/history?folder=shared&path=" + url.QueryEscape(path)))
	}
	for _, pasted := range []string{"./" + name, `two\ \ spaces\ \(1\).txt`, (&url.URL{Scheme: "file", Path: d.Path(name)}).String()} {
		require.Contains(t, history(pasted), "shared / "+name, pasted)
	}
	require.True(t, b.holds(`[...document.querySelectorAll(".change")].map(tag => tag.textContent).join() == "new,edited,moved,attributes"`))

	require.Contains(t, history("long"), "conflict copy")
	require.NotContains(t, b.visit(click("#oldest")), "conflict copy")
	history("conflict from")
	require.Contains(t, b.visit(click("a.original")), "shared / long\n")
}

func TestAnAdministratorSeesWhatAnApprovalSends(t *testing.T) {
	t.Parallel()
	bed := brakedBed(t)
	d := bed.Device(2)
	d.Write("new", "work")
	d.WaitOrBrake()
	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	require.Contains(t, b.visit(chromedp.Navigate(address+"/device?name=dev2")), "1 saved, 1 deleted, 0 otherwise changed. The first: shared/2, shared/new")
	b.keep("braked")

	d.Run("pause").OK()
	soon(t, "it is away", func() bool { return listDevices(bed)[1].Connection == "offline" })
	require.Contains(t, b.visit(chromedp.Reload()), "an unknown number of changes")
	require.Contains(t, b.visit(click("button.approve")), "Approved.")
	d.Run("resume").OK()
	bed.Sync()
	require.Equal(t, "work", bed.Device(1).Read("new"))
}
