package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
	"vouch/internal/health"
	"vouch/internal/testbed"
)

// startWithFiles gives dev2 nine of a colleague's files, of which it may destroy two.
func startWithFiles(t *testing.T) *testbed.Bed {
	bed := testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "2").OK()
	for i := range 9 {
		bed.Device(1).Write(fmt.Sprint(i), "good")
	}
	bed.Sync()
	return bed
}

func deleteUntilBraked(t *testing.T, d testbed.Device, first int) {
	for i := range 3 {
		require.NoError(t, os.Remove(d.Path(fmt.Sprint(first+i))))
		d.WaitOrBrake()
	}
}

func openConsole(t *testing.T, bed *testbed.Bed) (_ browser, address string) {
	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	return b, address
}

func TestAStopCanBeClearedOnceItsDeviceHasLostTheFolder(t *testing.T) {
	t.Parallel()
	bed := startWithFiles(t)
	deleteUntilBraked(t, bed.Device(2), 0)
	b, address := openConsole(t, bed)
	page := chromedp.Navigate(address + "/device?name=dev2")
	b.visit(page)

	bed.RunAdmin("folder", "delete", "shared", "--yes").OK()
	bed.RunAdmin("folder", "create", "shared").OK()
	counted(t, bed, health.Braked, 0)
	require.Contains(t, b.visit(click("button.approve")), "renamed or deleted")
	require.NotContains(t, b.visit(page), "Alarms")

	bed.RunAdmin("folder", "rename", "shared", "other").OK()
	bed.RunAdmin("folder", "undelete", "shared").OK()
	bed.RunAdmin("member", "add", "shared", "dev2", "--read-only").OK()
	soon(t, "only the damage is an alarm", func() bool {
		status := bed.RunAdmin("cluster", "status")
		return status.Code == 1 && strings.Contains(status.Stderr, "have not been undone")
	})
	require.Contains(t, b.visit(page), "may no longer write there")
	b.visit(click("#clear"))
	counted(t, bed, health.Braked, 0)

	bed.RunAdmin("member", "add", "shared", "dev2").OK()
	counted(t, bed, health.Braked, 1)
}

func TestHarmInAnotherFolderIsNotShownAsAStop(t *testing.T) {
	t.Parallel()
	bed := startWithFiles(t)
	colleague, sick := bed.Device(1), bed.Device(2)
	bed.RunAdmin("folder", "create", "other").OK()
	bed.RunAdmin("member", "add", "other", "dev1", "dev2").OK()
	bed.Sync()
	colleague.Write("../other/plan", "good")
	bed.Sync()
	require.NoError(t, os.Remove(sick.Path("../other/plan")))
	sick.Wait()
	deleteUntilBraked(t, sick, 0)
	bed.RunAdmin("device", "freeze", "dev2").OK()

	b, address := openConsole(t, bed)
	b.visit(chromedp.Navigate(address + "/device?name=dev2"))
	b.visit(click("button.discard"))
	require.Contains(t, b.visit(click("#apply")), "1 change that dev2 got past the brake in other")
	text := b.visit(chromedp.Navigate(address + "/device?name=dev2"))
	require.Contains(t, text, "may be part of the same harm")
	require.NotContains(t, text, "has discarded")
}

func TestADamagedFileCountsOnce(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	d.Write("grown", "short")
	d.Write("large", strings.Repeat("good", 3<<20))
	d.Wait()
	soon(t, "both are stored", func() bool { return d.Run("scrub").Code == 0 })
	require.NoError(t, os.WriteFile(d.Stored("grown"), []byte("longer than it was"), 0o644))
	require.NoError(t, os.WriteFile(d.Stored("large"), []byte(strings.Repeat("g00d", 3<<20)), 0o644))
	require.Contains(t, d.Run("scrub").OK(), "2 repaired")

	b, address := openConsole(t, bed)
	var text string
	soon(t, "both are listed", func() bool {
		text = b.visit(chromedp.Navigate(address + "/device?name=dev1"))
		return strings.Contains(text, "grown") && strings.Contains(text, "large")
	})
	require.Equal(t, 2, strings.Count(text, "grown")+strings.Count(text, "large"))
	require.NotContains(t, text, "sick")
}

func TestTheFirstPageIsNotGreenWhileItsSurveyWaitsForDeadServers(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	b, address := openConsole(t, bed)
	b.shows("Nothing is wrong")
	bed.Kill("meta1")
	bed.Kill("meta2")
	time.Sleep(4100 * time.Millisecond) // Two samples.
	require.NotContains(t, b.visit(chromedp.Navigate(address)), "Nothing is wrong")
}

func TestTheBrakesButtonsSettleOnlyTheStopThatTheyShowed(t *testing.T) {
	t.Parallel()
	bed := startWithFiles(t)
	d := bed.Device(2)
	shown := func() (flag string) {
		status, err := device.CallStatus.Do(t.Context(), d.State, false, socket.Watcher{})
		require.NoError(t, err)
		for _, problem := range status.Problems {
			if problem.Kind == report.Braked {
				flag = "--if=" + problem.Tag
			}
		}
		return flag
	}
	deleteUntilBraked(t, d, 0)
	first := shown()
	d.Write("more", "work goes on")
	d.Run("approve", d.Path(""), first).OK()
	d.Wait()
	deleteUntilBraked(t, d, 3)
	d.Run("approve", d.Path(""), first).Fails(1, "changed")
	d.Run("discard", "--undo", d.Path(""), first).Fails(1, "changed")
	d.Run("discard", "--undo", d.Path(""), shown()).OK()
	require.Contains(t, bed.RequireSame(), "3")
}
