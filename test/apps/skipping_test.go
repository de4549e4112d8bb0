package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARealBatchSkipsAnUnreadableFileAndAForkedRenderIsHeld(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	sh(t, b, "mkdir in out; for i in {10..49}; do seq $i 3000 >in/$i.csv; done")
	bed.Sync()
	a.Run("evict", a.Path("in/12.csv")).OK()
	offline(a)
	sh(t, a, `python3 -c '
import glob
for name in sorted(glob.glob("in/*.csv")):
    try: rows = open(name).readlines()
    except OSError: continue
    with open("out/" + name[3:-4] + ".txt", "w") as out: out.writelines(reversed(rows))'`)
	online(a)
	bed.Sync()
	require.Len(t, contents(t, b), 40+39)
	require.Zero(t, a.Status().Held)
	require.Empty(t, markOn(b, "out/11.txt"))
	require.Contains(t, markOn(b, "out/49.txt"), "could not read one of a series")

	offline(a)
	sh(t, a, `python3 -c '
import os, subprocess
try: open("in/12.csv").read()
except OSError: pass
if os.fork() == 0:
    with open("frame", "w") as out: out.write("magenta")
    os._exit(0)
os.wait(); subprocess.run(["sort", "-o", "sorted", "in/10.csv"])'`)
	online(a)
	bed.Sync()
	require.NoFileExists(t, b.Path("frame"))
	require.FileExists(t, b.Path("sorted"))
	require.Equal(t, 1, a.Status().Held)
}
