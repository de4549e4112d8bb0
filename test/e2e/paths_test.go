package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// inShell runs a script in a device's folder, with $T a time before anything that comes after the call.
func inShell(t *testing.T, d testbed.Device) func(script string) {
	then := time.Now().UTC().Format(time.RFC3339Nano)
	return func(script string) {
		t.Helper()
		cmd := exec.Command("bash", "-ec", script)
		cmd.Dir, cmd.Env = d.Path("."), append(os.Environ(), "T="+then, "PATH="+filepath.Dir(testbed.Program)+":"+os.Getenv("PATH"))
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s\n%s", script, output)
	}
}

func TestAPathThroughALinkMeansWhatItDoesToOtherPrograms(t *testing.T) {
	t.Parallel()
	d := testbed.Start(t, 1).Device(1)
	inShell(t, d)("mkdir -p v3/shots; echo 1 | tee v3/shots/a v3/notes notes; ln -s v3/shots latest; vouch wait")
	sh := inShell(t, d)
	for _, rewind := range []string{"cd latest; vouch rewind .", "vouch rewind latest/", "cd latest; vouch rewind ..", "vouch rewind latest/../shots"} {
		sh("echo 2 | tee v3/shots/a notes; " + rewind + " --to $T --yes")
		require.Equal(t, []string{"1\n", "2\n"}, []string{d.Read("v3/shots/a"), d.Read("notes")}, rewind)
	}
	sh("cd latest; vouch lock ../notes; vouch locks ../.. | grep shared/v3/notes")
}

func TestADeletedDirectoryIsNotTakenForTheFolderOfItsName(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	bed.RunAdmin("folder", "create", "art").OK()
	bed.RunAdmin("member", "add", "art", "dev1").OK()
	inShell(t, d)("until [ -d ../art ]; do sleep .05; done; vouch wait; vouch log art; mkdir art; echo logo > art/logo; vouch wait")
	sh := inShell(t, d)
	sh("echo work > ../art/cover; vouch wait")
	for _, command := range []string{"vouch restore art", "vouch rewind art --to $T --yes"} {
		sh("rm -r art; vouch log art/cover; " + command)
		require.Equal(t, []string{"logo\n", "work\n"}, []string{d.Read("art/logo"), d.Read("../art/cover")}, command)
	}
}
