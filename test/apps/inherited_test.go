package apps

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAnFsyncedSaveLeavesThoughIdleChildrenKeepItOpen(t *testing.T) {
	need(t, "python3")
	if testbed.AsUser() {
		t.Skip("seeing a program's descriptors takes the right to trace")
	}
	bed, a, b := pair(t)
	sh(t, a, `python3 -c '
import os, signal
r, w = os.pipe()
with open("doc", "w") as f:
    os.fork() or (os.close(w), os.read(r, 1), os._exit(0))
    f.write("finished"); f.flush(); os.fsync(f.fileno())
with open("doc", "w") as f:
    f.write("half"); f.flush(); os.kill(os.getpid(), signal.SIGKILL)' | cat || true`)
	bed.Sync()
	require.Equal(t, map[string]string{"doc": "finished"}, contents(t, b))
}

func TestAWholeSaveLeavesThoughAnEarlierWriterKeepsTheFileOpen(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, `(echo line; exec sleep 600) >>doc & until [ -s doc ]; do sleep 0.01; done
		echo whole | dd of=doc conv=fsync; kill -9 $!; wait`)
	bed.Sync()
	require.Equal(t, map[string]string{"doc": "whole\n"}, contents(t, b))
}
