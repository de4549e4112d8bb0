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

func TestAnAlarmStaysUntilItsHarmIsSeenAndUndone(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, sick := bed.Device(1), bed.Device(2)
	bed.RunAdmin("folder", "threshold", "shared", "2").OK()
	for i := range 5 {
		colleague.Write(fmt.Sprint(i), "good")
	}
	before := bed.RequireSame()
	for i := range 5 {
		require.NoError(t, os.WriteFile(sick.Stored(fmt.Sprint(i)), []byte("g00d"), 0o644))
	}
	sick.Run("scrub").OK()
	counted(t, bed, health.Sick, 1)

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	require.NotContains(t, b.text(), "are unknown", "a server that has just started counts from the logs")
	b.visit(chromedp.Navigate(address + "/device?name=dev2"))
	for i := range 3 {
		require.NoError(t, os.Remove(sick.Path(fmt.Sprint(i))))
		sick.WaitOrBrake()
	}
	b.visit(click("#clear"))
	counted(t, bed, health.Sick, 0)
	bed.RunAdmin("cluster", "status").Fails(1, "dev2 is stopped by the brake")

	b.visit(click("button.discard"))
	soon(t, "the harm is still an alarm", func() bool {
		return strings.Contains(bed.RunAdmin("cluster", "status").Stderr, "the 2 changes that got through have not been undone")
	})
	require.Contains(t, b.visit(chromedp.Navigate(address+"/device?name=dev2")), "has not been undone")
	b.visit(click("a.undo"))
	require.Contains(t, b.visit(click("#apply")), "Made 2 of 2")
	require.Equal(t, before, bed.RequireSame())
	counted(t, bed, health.Braked, 0)
}

func TestTheConsoleFindsEveryFileThatHadAName(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	bed.Device(1).Write(decomposed, "first")
	bed.Sync()
	require.NoError(t, os.Remove(bed.Device(1).Path(decomposed)))
	bed.Sync()
	bed.Device(2).Write(decomposed, "second")
	bed.Sync()

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	b.visit(chromedp.Navigate(address + "/folder?name=shared"))
	require.Equal(t, 2, strings.Count(b.visit(fill("path", composed), click("#history")), decomposed))
	require.Regexp(t, `(?s)dev1\s+5 B.*deleted.*dev2\s+6 B`, b.visit(click(`td a[href^="/history"]`)))
}
