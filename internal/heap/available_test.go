package heap

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheTightestCgroupAboveAProcessSizesIt(t *testing.T) {
	text := func(s string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(s + "\n")} }
	root := fstest.MapFS{"proc/meminfo": text("MemTotal: 16777216 kB"), "proc/self/cgroup": text("0::/system.slice/vouch.service")}
	require.EqualValues(t, 16<<30, availableIn(root))
	require.Equal(t, 1<<30, shareOf(1<<30, availableIn(root)))
	root["sys/fs/cgroup/system.slice/vouch.service/memory.max"] = text("max")
	root["sys/fs/cgroup/system.slice/memory.max"] = text("2147483648")
	require.EqualValues(t, 2<<30, availableIn(root))
	require.Equal(t, 1<<28, shareOf(1<<30, availableIn(root)))
}
