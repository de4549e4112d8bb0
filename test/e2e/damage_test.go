package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

// brakedBed has dev2 stopped, after two of its deletions of dev1's files 0 to 4 got through.
func brakedBed(t *testing.T) *testbed.Bed {
	bed := testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "2").OK()
	for i := range 5 {
		bed.Device(1).Write(fmt.Sprint(i), "good")
	}
	bed.Sync()
	for i := range 3 {
		require.NoError(t, os.Remove(bed.Device(2).Path(fmt.Sprint(i))))
		bed.Device(2).WaitOrBrake()
	}
	return bed
}

func TestAStopIsClearedOnlyWhileItsDeviceIsAway(t *testing.T) {
	t.Parallel()
	bed := brakedBed(t)
	bed.RunAdmin("device", "clear", "dev2").Fails(1, "still stopped")
	bed.RunAdmin("cluster", "status").Fails(1, "dev2 is stopped by the brake")
	bed.Device(2).Run("pause").OK()
	soon(t, "it is away", func() bool { return listDevices(bed)[1].Connection == "offline" })
	bed.RunAdmin("device", "clear", "dev2").OK()
	counted(t, bed, health.Braked, 0)
	bed.Device(2).Run("resume").OK()
	counted(t, bed, health.Braked, 1)
}

func TestTheConsoleSaysWhatARewindLeftOfARevokedDevicesDamage(t *testing.T) {
	t.Parallel()
	bed := brakedBed(t)
	bed.RunAdmin("device", "revoke", "dev2").OK()
	bed.RunAdmin("device", "approve", "dev2").Fails(1, "is revoked")
	bed.RunAdmin("cluster", "status").Fails(1, "the 2 changes that got through have not been undone")

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	page := b.visit(chromedp.EmulateViewport(360, 740), chromedp.Navigate(address+"/device?name=dev2"))
	b.keep("revoked-phone")
	require.NotContains(t, page, "Approve")
	require.NotContains(t, page, "Discard")
	require.True(t, b.holds(`document.querySelector("a.undo").getBoundingClientRect().right <= 360`))

	b.visit(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(address+"/history?folder=shared&path=0"))
	b.visit(click("tr:last-child a.rewind"))
	page = b.visit(click("#apply"))
	b.keep("partly-rewound")
	require.Contains(t, page, "Made 1 of 1")
	require.Contains(t, page, "Not undone: 1 change")
	b.visit(click("a.undo"))
	require.NotContains(t, b.visit(click("#apply")), "Not undone")
	counted(t, bed, health.Braked, 0)
}

// changeMany has a device raise the mass-change alarm by deleting its own new files. Any earlier one has been raised by then too.
func changeMany(t *testing.T, bed *testbed.Bed, d testbed.Device) (status string) {
	for i := range health.MassFiles {
		d.Write(fmt.Sprint("many/", i), "x")
	}
	d.Wait()
	require.NoError(t, os.RemoveAll(d.Path("many")))
	soon(t, "the alarm is raised", func() bool {
		status = bed.RunAdmin("cluster", "status").Stderr
		return strings.Contains(status, d.Name+" changed")
	})
	return status
}

func TestNeitherAnImportNorWhatAnAdministratorApprovedIsAMassChange(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	importer, cleaner := bed.Device(1), bed.Device(2)
	for i := range health.MassFiles {
		importer.Write(fmt.Sprint("import/", i), "x")
	}
	importer.Wait()
	for i := range health.MassFiles {
		require.NoError(t, os.Chmod(importer.Path(fmt.Sprint("import/", i)), 0o600))
	}
	bed.Sync()
	require.NoError(t, os.RemoveAll(cleaner.Path("import")))
	cleaner.WaitOrBrake()
	bed.RunAdmin("device", "approve", "dev2").OK()
	soon(t, "the rest is sent", func() bool { return cleaner.Run("wait").Code == 0 })
	status := changeMany(t, bed, bed.Device(3))
	require.NotContains(t, status, "dev1 changed")
	require.NotContains(t, status, "dev2 changed")
}
