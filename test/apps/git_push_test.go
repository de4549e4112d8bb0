package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLoserOfTwoPushesCannotPullUntilHerCommitIsSafe(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	hers, his := "cd "+t.TempDir()+"; ", "cd "+t.TempDir()+"; "
	push := func(name string) string {
		return "echo work >" + name + "; git add .; git commit -qm work; git push -q"
	}
	sh(t, a, "git init -q --bare -b main tools.git; "+his+"git init -qb main; git remote add origin "+a.Path("tools.git")+"; "+push("first")+" -u origin main")
	bed.Sync()
	sh(t, b, hers+"git clone -q "+b.Path("tools.git")+" .")
	b.Run("pause")
	sh(t, a, his+push("his"))
	a.Wait()
	sh(t, b, hers+push("hers"))
	b.Run("resume")
	bed.Sync()

	require.Equal(t, "first\nhers", sh(t, b, hers+"git pull -q --rebase 2>/dev/null && echo pulled; ls"))
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	bed.Sync()
	require.Equal(t, "first\nhers", sh(t, b, hers+"git pull -q --rebase 2>/dev/null && echo pulled; ls"))
	require.Contains(t, b.Run("status").Stdout, "git pull --no-rebase")
	sh(t, a, his+"git pull -q --rebase")
	sh(t, a, "git -C tools.git pack-refs --all")
	bed.Sync()
	require.Equal(t, "first\nhers", sh(t, b, hers+"git pull -q --rebase 2>/dev/null && echo pulled; ls"))
	sh(t, b, "cd tools.git/refs/heads; mv main\\ * hers; "+hers+"git pull -q --no-rebase --no-edit; git push -q")
	bed.Sync()
	require.Equal(t, "first\nhers\nhis", sh(t, a, his+"git pull -q --rebase; ls"))
}
