package e2e

import (
	"crypto/rand"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

// hold has a program die as it writes a file.
func hold(t *testing.T, d testbed.Device, name, content string) {
	t.Helper()
	require.Error(t, exec.CommandContext(t.Context(), "sh", "-c", `exec >"$0"; printf %s "$1"; kill -9 $$`, d.Path(name), content).Run())
	d.Run("wait", "--timeout", testbed.Patience.String()).Fails(3, "held")
}

func heldOn(bed *testbed.Bed, device string) (files []health.HeldFile) {
	bed.RunAdmin("device", "held", device, "--json").JSON(&files)
	return files
}

func TestAnAdministratorSeesHeldFilesAndAcceptsThem(t *testing.T) {
	t.Parallel()
	const odd = "<b>frame\n2"
	bed := testbed.Start(t, 2)
	node, colleague := bed.Device(1), bed.Device(2)
	hold(t, node, "frame1", "one")
	hold(t, node, odd, "two")
	require.Contains(t, node.Run("status").OK(), "dev1: holding 2 files")
	soon(t, "both are listed", func() bool { return *listDevices(bed)[0].Held == 2 })
	require.Empty(t, heldOn(bed, "dev2"))
	counted(t, bed, health.Holding, 1)
	bed.RunAdmin("device", "held", "typo").Fails(1, "no device")
	bed.RunAdmin("device", "clear", "dev1").Fails(1, "still holds files")
	bed.RunAdmin("device", "accept", "dev1", "shared/frame").Fails(1, "lists no held file")

	bed.RunAdmin("device", "accept", "dev1", "shared/frame1", "--yes").OK()
	colleague.Wait()
	require.Equal(t, "one", colleague.Read("frame1"))
	require.NoFileExists(t, colleague.Path(odd))
	require.Contains(t, bed.RunAdmin("audit").OK(), `accept the held file "shared/frame1" on dev1`)

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	b.shows("dev1 holds 1 file")
	require.Contains(t, b.visit(chromedp.Navigate(address+"/device?name=dev1")), "<b>frame")
	b.keep("held")
	b.visit(click("[name=version]"), click("#accept"))
	counted(t, bed, health.Holding, 0)
	bed.Sync()
	require.Equal(t, "two", colleague.Read(odd))
	require.Contains(t, node.Run("status").OK(), "dev1: up to date")
}

func TestHeldFilesStayListedWhileTheirDeviceIsAway(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	node, colleague := bed.Device(1), bed.Device(2)
	hold(t, node, "kept", "whole")
	hold(t, node, "redone", "whole")
	soon(t, "both are listed", func() bool { return len(heldOn(bed, "dev1")) == 2 })
	node.Run("pause", "--persist").OK()
	bed.Kill("dev1")
	soon(t, "it is away", func() bool { return listDevices(bed)[0].Connection == "offline" })
	bed.RunAdmin("cluster", "status").Fails(1, `dev1 holds 2 files`)
	bed.RunAdmin("device", "accept", "dev1", "shared", "--yes").Fails(1, "obeys when it returns")
	bed.RunAdmin("device", "quarantine", "dev1", "shared", "--yes").Fails(1, "already been told to accept")
	bed.RunAdmin("device", "clear", "dev1").OK()
	counted(t, bed, health.Holding, 0)
	require.True(t, heldOn(bed, "dev1")[1].Accepted)

	bed.Restart("dev1")
	soon(t, "it runs", func() bool { return node.Run("status").Code == 0 })
	require.Error(t, exec.CommandContext(t.Context(), "sh", "-c", `exec >"$0"; printf ha; kill -9 $$`, node.Path("redone")).Run())
	node.Run("resume").OK()
	soon(t, "only what was listed is sent", func() bool {
		held := heldOn(bed, "dev1")
		return len(held) == 1 && held[0].Path == "shared/redone" && held[0].Size == 2 && !held[0].Accepted
	})
	bed.Sync()
	require.Equal(t, "whole", colleague.Read("kept"))
	require.NoFileExists(t, colleague.Path("redone"))

	bed.RunAdmin("device", "revoke", "dev1").OK()
	bed.RunAdmin("cluster", "status").Fails(1, `dev1 holds 1 file`)
	bed.RunAdmin("device", "accept", "dev1", "shared", "--yes").Fails(1, "can send nothing")
	bed.RunAdmin("device", "add", "dev1").OK()
	require.Empty(t, heldOn(bed, "dev1"))
	require.Equal(t, 2, strings.Count(bed.RunAdmin("audit").OK(), "give up the files that dev1 holds"))
}

func TestAcceptPublishesNothingUnseenAndSucceedsOnlyIfTheServersHaveIt(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	node, colleague := bed.Device(1), bed.Device(2)
	hold(t, node, "frame", "whole")
	soon(t, "it is listed", func() bool { return len(heldOn(bed, "dev1")) == 1 })
	seen := heldOn(bed, "dev1")[0].Version
	hold(t, node, "frame", "ha")
	soon(t, "so is its successor", func() bool { held := heldOn(bed, "dev1"); return len(held) == 1 && held[0].Size == 2 })
	bed.RunAdmin("device", "accept", "dev1", "shared/frame").Fails(1, "2 B")
	bed.RunAdmin("device", "accept", "dev1", "shared/frame", "--version", seen).Fails(1, "another version")

	require.NoError(t, os.Mkdir(node.Path("shot"), 0o755))
	_ = exec.CommandContext(t.Context(), "sh", "-c", `for i in $(seq 210); do sh -c 'exec >"$0"; echo "$0"; kill -9 $$' "$0/$i"; done`, node.Path("shot")).Run()
	node.Wait()
	soon(t, "all are counted", func() bool { return *listDevices(bed)[0].Held == 211 })
	bed.RunAdmin("device", "accept", "dev1", "shared/shot", "--yes").OK()
	colleague.Wait()
	arrived, err := os.ReadDir(colleague.Path("shot"))
	require.NoError(t, err)
	require.Len(t, arrived, 210)
	require.NoFileExists(t, colleague.Path("frame"))
	bed.RunAdmin("device", "accept", "dev1", "shared", "--version", heldOn(bed, "dev1")[0].Version).OK()
}

func TestAcceptFailsIfTheFileIsDiscardedBeforeItIsSent(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	node := bed.Device(1)
	hold(t, node, "frame", "whole")
	soon(t, "it is listed", func() bool { return len(heldOn(bed, "dev1")) == 1 })
	bed.RunAdmin("device", "freeze", "dev1").OK()
	soon(t, "it can send nothing", func() bool {
		node.Write("probe", rand.Text())
		return strings.Contains(node.Run("status").Stdout, "frozen")
	})
	accepted := make(chan testbed.Result, 1)
	go func() { accepted <- bed.RunAdmin("device", "accept", "dev1", "shared/frame", "--yes") }()
	soon(t, "it is queued", func() bool { return strings.Contains(node.Run("status", node.Path("frame")).Stdout, "pending") })
	bed.RunAdmin("member", "remove", "shared", "dev1").OK()
	soon(t, "it is discarded", func() bool { return node.Run("discard", node.Path("frame")).Code == 0 })
	(<-accepted).Fails(1, "no new revision")
}

func TestAnAdministratorQuarantinesHeldFilesThatCannotOrShouldNotBeAccepted(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	node := bed.Device(1)
	hold(t, node, "scene", "ha")
	hold(t, node, "\"><img src=x>\xff'", "half")
	soon(t, "both are listed", func() bool { return len(heldOn(bed, "dev1")) == 2 })
	bed.RunAdmin("member", "remove", "shared", "dev1").OK()
	soon(t, "it knows", func() bool { return strings.Contains(node.Run("status").Stdout, "no longer a member") })
	bed.RunAdmin("device", "accept", "dev1", "shared/scene", "--yes").Fails(1, "still held")
	bed.RunAdmin("device", "quarantine", "dev1", "shared/scene", "--yes").OK()
	require.Len(t, heldOn(bed, "dev1"), 1)
	require.Contains(t, bed.RunAdmin("audit").OK(), `quarantine the held file "shared/scene" on dev1`)

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	require.Contains(t, b.visit(chromedp.Navigate(address+"/device?name=dev1")), "<img src=x>")
	b.visit(click("[name=version]"), click("#quarantine"))
	counted(t, bed, health.Holding, 0)
	var kept []struct{ Path string }
	node.Run("quarantine", "list", "--json").JSON(&kept)
	require.Len(t, kept, 2)
}
