package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
	"vouch/internal/testbed"
)

func TestIgnoredListsWhatNoServerHas(t *testing.T) {
	t.Parallel()
	d := testbed.Start(t, 1).Device(1)
	require.Equal(t, "[]\n", d.Run("ignored", "--json").OK())
	d.Write(".vouchignore", "build/\n*.o\nsecret\n")
	d.Wait()
	for _, directory := range []string{"build/deep", "src"} {
		require.NoError(t, os.MkdirAll(d.Path(directory), 0o755))
	}
	for _, name := range []string{"build/a", "build/deep/b", "src/main.c", "src/main.o", "secret"} {
		d.Write(name, "12345")
	}
	d.Write(".vouchignore", "build/\n*.o\n")
	d.Wait()

	var listed []report.Ignored
	d.Run("ignored", "--json").JSON(&listed)
	require.Equal(t, []report.Ignored{
		{Path: "shared/build", Directory: true, Why: "rule", Files: 2, Size: 10},
		{Path: "shared/secret", Why: "unshared", Files: 1, Size: 5},
		{Path: "shared/src/main.o", Why: "rule", Files: 1, Size: 5},
	}, listed)
	require.Equal(t, "WHY   FILES  SIZE  PATH\nrule  1      5 B   shared/src/main.o\n", d.Run("ignored", d.Path("src")).OK())
	d.Run("ignored", d.Path("absent")).Fails(1, "no such file")
}
