package apps

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// killer makes files until the client has answered twenty in a row early, and then kills it.
const killer = `
import os, sys
log, client = sys.argv[1], int(sys.argv[2])
made = early = 0
while early < 20:
    assert made < 20000, "no file is answered early"
    if made % 8 == 0:
        os.mkdir(f"d{made // 8}")
    with open(f"d{made // 8}/f{made}", "w") as file:
        file.write(f"frame {made}")
    made, early = made + 1, early + 1 if os.path.exists(log) else 0
os.kill(client, 9)
print(made)
`

func TestAClientKilledInARunKeepsEveryFileThatWasClosed(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	// With -as-user programs are hidden from the client, which answers no such program early. So this one is made an ordinary one.
	made, err := strconv.Atoi(strings.TrimSpace(sh(t, a, fmt.Sprintf("env -u LD_PRELOAD setpriv --inh-caps -all --ambient-caps -all python3 -c '%s' %s/intake %d", killer, a.State, bed.PID(a.Name)))))
	require.NoError(t, err)
	bed.End(a.Name, syscall.SIGKILL)
	bed.Restart(a.Name)
	bed.Sync()
	for i := range made {
		name, text := fmt.Sprintf("d%d/f%d", i/8, i), fmt.Sprint("frame ", i)
		require.Equal(t, text, a.Read(name))
		if i < made-2 { // The program's end is unknown, and a busy machine may have ended its run just before.
			require.Equal(t, text, b.Read(name))
		}
	}
	require.Empty(t, quarantine(a))
}

func TestAnArchiveThatIsCutHoldsOnlyItsLastFile(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, `
mkdir $OUTSIDE/tree
for i in $(seq 100 399); do seq $i 1000 >$OUTSIDE/tree/f$i; done
tar -C $OUTSIDE --sort=name -cf $OUTSIDE/whole.tar tree
block=$(tar -tRf $OUTSIDE/whole.tar | awk '/f350/ { print $2 + 3 }')
head -c $((block * 512)) $OUTSIDE/whole.tar | gzip >$OUTSIDE/cut.tgz
tar -xzf $OUTSIDE/cut.tgz 2>/dev/null && exit 1
tar -cf - tree | wc -c # It fails if a time moves meanwhile.`)
	bed.Sync()
	require.Equal(t, "250", strings.TrimSpace(sh(t, b, "ls tree | wc -l")))
	require.Equal(t, "251", strings.TrimSpace(sh(t, a, "ls tree | wc -l")))
}
