package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProjectsRulesKeepBackWhatIsCopiedInAheadOfThem(t *testing.T) {
	need(t, "rsync")
	bed, a, b := pair(t)
	sh(t, a, `mkdir $OUTSIDE/p; (cd $OUTSIDE/p; echo secret >+secret; echo work >.code; echo +secret >.vouchignore)
		tar -b1 -C $OUTSIDE/p -cf $OUTSIDE/p.tar +secret .code .vouchignore
		mkdir tar cp
		{ head -c 1536; until [ -e tar/.code ]; do sleep 0.01; done; cat; } <$OUTSIDE/p.tar | tar -b1 -xC tar
		cp $OUTSIDE/p/{+secret,.code,.vouchignore} cp
		rsync -a $OUTSIDE/p/ rsync`)
	bed.Sync()
	for _, tool := range []string{"tar", "cp", "rsync"} {
		require.NoFileExists(t, b.Path(tool+"/+secret"))
		require.Equal(t, "work\n", b.Read(tool+"/.code"))
	}
	require.Empty(t, a.Status().Problems)
}

func TestAProjectsRulesKeepBackWhatIsMovedAheadOfThem(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, `mkdir -p up/p; cd up/p; printf 'auth.json\nkeys/\n' >.vouchignore; mkdir keys; echo secret | tee auth.json >keys/k; echo work >code`)
	bed.Sync()
	sh(t, a, `cd up/p; mv * ..; sleep 0.5; mv .[!.]* ..`)
	bed.Sync()
	require.Equal(t, "code\np", sh(t, b, `ls up`))
	require.Empty(t, a.Status().Problems)
}

func TestEveryBranchSyncsThoughLocksAreIgnored(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, `echo '*.lock' >.vouchignore; git init -q -b main repo; cd repo; echo work >f; git add f
		git -c user.name=a -c user.email=a@example.com commit -qm first
		for name in fix-old main-backup staging tmp; do git checkout -qb $name; done`)
	bed.Sync()
	require.Equal(t, "fix-old\nmain\nmain-backup\nstaging\ntmp", sh(t, b, `ls repo/.git/refs/heads`))
	require.Empty(t, a.Status().Problems)
}

func TestAMatchingFileThatAScriptMovesAwayGoesOnOnlyIfItIsRead(t *testing.T) {
	need(t, "dash")
	bed, a, b := pair(t)
	sh(t, a, `for f in {ba,da}sh.{env,csv}; do echo template >$f; done`)
	bed.Sync()
	a.Write(".vouchignore", "*.env\n*.csv\n")
	bed.Sync()
	sh(t, a, `echo secret >$OUTSIDE/real
		for s in bash dash; do $s -c 'mv $0.env $0.env.old; cat $OUTSIDE/real >$0.env; mv $0.csv $0.csv.bak; { echo head; sed s/t/T/ $0.csv.bak; } >$0.csv; true' $s; done`)
	bed.Sync()
	require.NotContains(t, sh(t, b, `cat *`), "secret")
	require.Equal(t, "head\nTemplate\nhead\nTemplate", sh(t, b, `cat *.csv`))
}

func TestOnlyWritesThroughTheIgnoredNameOfALinkedFileAreHeld(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, `echo '*.env' >.vouchignore; for f in linked moved edited; do echo template >$f; done; ln moved other`)
	bed.Sync()
	sh(t, a, `mv other moved.env; ln edited edited.env`)
	bed.Sync()
	sh(t, a, `ls -l; ln linked linked.env; echo secret >>linked.env; echo secret >moved.env; test -e edited.env; echo work >edited`)
	bed.Sync()
	require.Equal(t, "template\ntemplate\nwork", sh(t, b, `cat linked moved edited`))
	require.Equal(t, 2, a.Status().Held)
}
