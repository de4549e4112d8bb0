package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func shellIn(t testing.TB, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func labelsOn(d testbed.Device) (names []string) {
	var rows []struct{ Name string }
	d.Run("label", "list", d.Path(""), "--json").JSON(&rows)
	for _, row := range rows {
		names = append(names, row.Name)
	}
	return names
}

func TestALabelAndATimeShowTheFolderAsItWasAndABuildRunsThere(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben, outside := bed.Device(1), bed.Device(2), t.TempDir()
	ana.Write("large", incompressible(3*wire.BlockSize+5))
	shellIn(t, ana.Path(""), `mkdir -p src/lib empty; for i in 1 2 3 4 5 6; do echo part $i > src/lib/$i.txt; done; ln -s src/lib latest; : > nothing
		printf '#!/bin/sh\ncat latest/*.txt > "$1"/built\n' > build; chmod 755 build; truncate -s 9M sparse; echo gone > deleted; echo same > same`)
	require.NoError(t, unix.Setxattr(ana.Path("same"), "user.colour", []byte("red"), 0))
	ana.Run("label", "add", ana.Path(""), "v1").OK()
	shellIn(t, outside, "cp -a "+ana.Path("")+" then")
	moment := time.Now().Format(time.RFC3339Nano)
	shellIn(t, ana.Path(""), `mv src old; mkdir src; echo changed > old/lib/1.txt; rm deleted latest; echo new > new; echo small > large; chmod 600 build`)
	bed.Sync()

	for _, when := range []string{"v1", moment} {
		past := ben.Path(".vouchpast/" + when)
		shellIn(t, past, "./build "+outside+"; diff -r --no-dereference . "+outside+"/then; flock -s same true")
		require.Equal(t, "part 1\npart 2\npart 3\npart 4\npart 5\npart 6\n", shellIn(t, outside, "cat built"))
		const describe = `find . -mindepth 1 ! -type d -printf '%p %y %m %s %T@\n' | sort`
		require.Equal(t, shellIn(t, outside+"/then", describe), shellIn(t, past, describe))
		size, err := unix.Getxattr(past+"/same", "user.colour", make([]byte, 9))
		require.True(t, err == nil && size == 3, err)
	}
	past := ben.Path(".vouchpast/v1")
	for _, err := range []error{
		os.WriteFile(past+"/same", nil, 0o644), os.WriteFile(past+"/other", nil, 0o644), os.Remove(past + "/same"), os.Mkdir(past+"/d", 0o755), os.Chmod(past+"/same", 0o600),
		os.Rename(past+"/same", ben.Path("out")), os.Rename(ben.Path("new"), past+"/in"), os.Truncate(past+"/same", 0), os.Mkdir(ben.Path(".vouchpast/v2"), 0o755),
	} {
		require.ErrorIs(t, err, syscall.EROFS)
	}
	for _, name := range []string{".vouchpast/v2", ".vouchpast/v1/new", ".vouchpast/9999-01-01T00:00:00Z", "src/.vouchpast", "../.vouchpast"} {
		require.NoFileExists(t, ben.Path(name))
		require.NoDirExists(t, ben.Path(name))
	}
	require.Equal(t, "v1\n", shellIn(t, ben.Path(""), "ls -A .vouchpast; ls -A | grep vouchpast || true; ls .vouchpast/1999-01-01T00:00:00Z"))
	require.Contains(t, ben.Run("status").OK(), "that time has yet to come")

	shellIn(t, ben.Path(""), "cp -a .vouchpast/v1/deleted .")
	ana.Run("label", "remove", ana.Path(""), "v1").OK()
	ana.Run("label", "add", ana.Path(""), "v1").OK()
	bed.Sync()
	require.Equal(t, "gone\n", ana.Read("deleted"))
	require.Equal(t, "small\n", ben.Read(".vouchpast/v1/large"))
	require.Zero(t, ben.Status().Held)
}

func TestNothingNewPassesForThePast(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	laptop, ana, folder := s.Device(1), s.signIn("ana"), s.address+"/f/shared/"
	shellIn(t, laptop.Path(""), "echo true > plan; mkdir -p staged/v1 deep/er; echo forged > staged/v1/plan")
	laptop.Run("label", "add", laptop.Path(""), "v1").OK()

	require.ErrorIs(t, unix.Rename(laptop.Path("staged"), laptop.Path(".vouchpast")), syscall.EROFS)
	require.Contains(t, ana.ask(400, http.MethodPut, folder+".vouchpast/v1/plan?insist", "forged"), "past")
	ana.submit(400, folder, "do", "mkdir", "name", ".vouchpast", "insist", "")
	ana.submit(400, folder+"staged", "do", "rename", "name", ".vouchpast", "shown", firstMatch(t, `name="shown" value="([^"]*)"`, ana.fetch(200, folder+"staged")))
	ana.ask(200, http.MethodPut, folder+"deep/er/.vouchpast", "an ordinary name there")
	require.NoError(t, unix.Rename(laptop.Path("staged"), laptop.Path("deep/.vouchpast")))
	laptop.Wait()
	require.Equal(t, "true\n", laptop.Read(".vouchpast/v1/plan"))

	laptop.Run("link", "add", laptop.Path(".vouchpast/v1")).Fails(1, "no link leads into the past")

	t.Log("An entry that an earlier release gave that name is not hidden")
	gateway, id, plan := s.rawDevice("plan")
	op := &wire.Op{Id: make([]byte, wire.IDSize), File: 77, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(".vouchpast")}, Content: plan.Content}
	op.Id[0] = 1
	_, err := gateway.SendCommit(t.Context(), &wire.CommitRequest{Folder: id, Ops: []*wire.Op{op}, Inherited: plan.Content.Hashes})
	require.NoError(t, err)
	laptop.Wait()
	require.Equal(t, "true\n", laptop.Read(".vouchpast"))
}

func TestOnlyAPurgeOrItsRemovalTakesFromALabel(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana, master, secret := bed.Device(1), incompressible(100<<10), incompressible(40)
	stored := func() uint64 {
		var rows []struct {
			Stored uint64 `json:"stored_bytes"`
		}
		bed.RunAdmin("folder", "usage", "shared", "--json").JSON(&rows)
		return rows[0].Stored
	}
	ana.Write("master", master)
	ana.Write("secret", secret)
	ana.Run("label", "add", ana.Path(""), "delivered").OK()
	ana.Write("scratch", incompressible(50<<10))
	ana.Wait()
	require.Contains(t, bed.RunAdmin("folder", "empty", "shared", "--yes").Stderr, `"delivered"`)
	bed.RunAdmin("gc", "--grace", "0").OK()
	bed.RunAdmin("folder", "delete", "shared", "--yes").Fails(1, `"delivered"`)
	ana.Wait()
	require.EqualValues(t, len(master)+len(secret), stored())
	require.Equal(t, master, ana.Read(".vouchpast/delivered/master"))
	require.Equal(t, secret, ana.Read(".vouchpast/delivered/secret"))

	bed.RunAdmin("purge", "shared/secret", "--yes").OK()
	ana.Wait()
	_, err := os.ReadFile(ana.Path(".vouchpast/delivered/secret"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, "master\n", shellIn(t, ana.Path(".vouchpast/delivered"), "ls"))
	bed.RunAdmin("fsck").OK()

	bed.RunAdmin("label", "remove", "shared", "delivered").OK()
	require.Empty(t, labelsOn(ana))
	require.NoDirExists(t, ana.Path(".vouchpast/delivered"))
	require.Zero(t, stored())
	require.Contains(t, bed.RunAdmin("audit").OK(), `remove the label "delivered"`)
}

func TestLabelsAndThePastNeedAccessAndTheServers(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	ana.Write("a", "then")
	for _, name := range []string{"v1", "v2"} {
		ana.Run("label", "add", ana.Path(""), name).OK()
	}
	ana.Run("label", "add", ana.Path(""), "v1").Fails(1, "already")
	ana.Run("label", "add", ana.Path("a"), "v3").Fails(1, "whole folder")
	ana.Run("label", "add", ana.Path(""), "a/b").Fails(2, "slash")
	ana.Run("label", "remove", ana.Path(""), "v3").Fails(1, "no label")
	ben.Run("label", "remove", ben.Path(""), "v2").OK()
	require.Contains(t, bed.RunAdmin("audit").OK(), `removes the label "v2"`)
	ana.Write("a", "now")

	ana.Run("pause").OK()
	_, err := os.ReadFile(ana.Path(".vouchpast/v1/a"))
	require.ErrorIs(t, err, syscall.EIO)
	ana.Run("label", "add", ana.Path(""), "v3").Fails(1, "paused")

	bed.RunAdmin("member", "add", "shared", ben.Name, "--read-only").OK()
	require.Eventually(t, func() bool { return strings.Contains(ben.Run("label", "add", ben.Path(""), "v1").Stderr, "only read") }, time.Minute, 50*time.Millisecond)
	ben.Run("label", "remove", ben.Path(""), "v1").Fails(1, "only read")
	require.Equal(t, []string{"v1"}, labelsOn(ben))
	inside, err := os.OpenRoot(ben.Path(".vouchpast/v1"))
	require.NoError(t, err)
	defer inside.Close()
	text, err := inside.ReadFile("a")
	require.True(t, err == nil && string(text) == "then", err)
	bed.RunAdmin("member", "remove", "shared", ben.Name).OK()
	require.Eventually(t, func() bool { _, err := inside.ReadFile("a"); return err != nil }, time.Minute, 50*time.Millisecond)
}

// BenchmarkPast opens one file of a new label, in a small directory and then in one of -files, and reads whole trees.
func BenchmarkPast(b *testing.B) {
	s := startSite(b, 2)
	ana, labels := s.Device(1), 0
	past := func() string {
		labels++
		ana.Run("label", "add", ana.Path(""), fmt.Sprint(labels)).OK()
		return ana.Path(fmt.Sprint(".vouchpast/", labels))
	}
	timed := func(unit string, times int, do func(past string)) {
		var took time.Duration
		for range times {
			dir, began := past(), time.Now()
			do(dir)
			took += time.Since(began)
		}
		b.ReportMetric(took.Seconds()*1000/float64(times), unit+"-ms")
	}
	open := func(past string) {
		_, err := os.ReadFile(filepath.Join(past, "frames/first"))
		require.NoError(b, err)
	}
	shellIn(b, ana.Path(""), "mkdir frames; head -c 8192 /dev/urandom > frames/first; head -c 512M /dev/urandom > large; cp -r $(go env GOROOT)/src/go src; chmod -R u+w src")
	timed("open-among-1", 20, open)
	const readTree, readLarge = "tar c src | cat >/dev/null", "cat large >/dev/null"
	timed("tree-kept-here", 1, func(past string) { shellIn(b, past, readTree) })
	timed("512MiB-kept-here", 1, func(past string) { shellIn(b, past, readLarge) })
	s.Sync()
	s.Shutdown(ana.Name)
	ana = s.Device(2) // It has read nothing of the past.
	ana.Run("evict", ana.Path("")).OK()
	timed("tree-fetched", 1, func(past string) { shellIn(b, past, readTree) })
	timed("512MiB-fetched", 1, func(past string) { shellIn(b, past, readLarge) })
	timed("tree-on-demand-now", 1, func(string) { shellIn(b, ana.Path(""), readTree) })
	s.signIn("ana")
	s.addFrames(*pastFiles)
	ana.Run("wait", "--timeout", "10m").OK()
	timed("open-among-all", 20, open)
	timed("list-all", 1, func(past string) {
		names, err := os.ReadDir(past + "/frames")
		require.True(b, err == nil && len(names) == *pastFiles+1, err)
	})
}

var pastFiles = flag.Int("files", 100_000, "how many BenchmarkPast puts in one directory")
