package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func valueIn[T any](b browser, script string) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	require.NoError(b.t, err)
	return result
}

func TestTheConsoleFollowsNoNameThatHasPassedOn(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	admin := func(args ...string) { bed.RunAdmin(args...).OK() }
	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	open := func(page string) string { return b.visit(chromedp.Navigate(address + page)) }
	addAna := func() {
		admin("user", "add", "ana")
		admin("group", "add", "crew", "ana")
		admin("member", "add", "shared", "user:ana")
	}
	addAna()
	for i, c := range [][2]string{{"/folder?name=shared", "user:ana"}, {"/group?name=crew", "ana"}} {
		open(c[0])
		admin("user", "rename", "ana", fmt.Sprint("former", i))
		addAna()
		require.Contains(t, b.visit(click(`[data-key="`+c[1]+`"] button`)), "has been renamed")
	}

	bed.Device(1).Write("doc", "text")
	lists := func(name string) bool {
		open("/")
		return valueIn[bool](b, `!!document.querySelector('[href="/folder?name=`+name+`"]')`)
	}
	soon(t, "the folder is among the largest", func() bool { return lists("shared") })
	admin("folder", "rename", "shared", "archive")
	soon(t, "it has its new name", func() bool { return lists("archive") })
	admin("folder", "delete", "archive", "--yes")
	soon(t, "it has gone", func() bool { return !lists("archive") })
}

func TestTheConsoleTakesWhatPeopleTypeAndClick(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	admin := func(args ...string) { bed.RunAdmin(args...).OK() }
	admin("user", "add", "ben")
	admin("site", "add", "london")
	names := []string{"Ana-MacBook", "anatole", "another"}
	for i := range 120 {
		names = append(names, fmt.Sprintf("ANA%03d", i))
	}
	admin(append([]string{"device", "add"}, names...)...)
	bed.Device(1).Write("a-rather-long-directory/and-a-rather-long-name.txt", "text")
	hold(t, bed.Device(1), "a.psd", "half")
	hold(t, bed.Device(1), "b.psd", "another half")
	soon(t, "the servers know of both", func() bool { return len(heldOn(bed, "dev1")) == 2 })
	address, password, console := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	open := func(page string) string { return b.visit(chromedp.Navigate(address + page)) }

	found := open("/devices?prefix=ana")
	found += b.visit(click("#next"))
	for _, name := range names {
		require.Equal(t, name != "another", strings.Count(found, name) == 1, name)
	}

	open("/user?name=ben")
	refusal := b.visit(fill("device", "ben laptop"), click("#invite button"))
	require.Contains(t, refusal, "must be 1 to 63 letters")
	require.NotContains(t, refusal, "may still be made")
	open("/user?name=ben")
	until := time.Now().UTC().AddDate(0, 1, 0).Format(time.DateTime + " UTC")
	require.Contains(t, b.visit(fill("folder", "shared"), fill("until", until), click("#grant button")), until)

	console.Signal(syscall.SIGSTOP)
	time.AfterFunc(2*time.Second, func() { console.Signal(syscall.SIGCONT) })
	require.Contains(t, b.visit(fill("device", "laptop"), chromedp.Evaluate[chromedp.Void](
		`for (const ms of [0, 500]) setTimeout(() => document.querySelector("#invite button").click(), ms); undefined`)), "A token for laptop")

	open("/device?name=dev1")
	require.Equal(t, 2, valueIn[int](b, `document.getElementById("tick-all").click(); document.querySelectorAll(":checked").length`))

	b.visit(chromedp.EmulateViewport(360, 740), chromedp.Navigate(address+"/folder?name=shared"))
	b.keep("folder-on-a-phone")
	require.Less(t, valueIn[float64](b, `document.querySelector("a.rewind").getBoundingClientRect().right`), 360.0)

	bed.Kill("gateway1")
	bed.Kill("gateway2")
	require.NotContains(t, open("/sites"), "0 B")
}
