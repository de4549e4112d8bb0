package files_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAFailedWriteSpoilsASaveOnlyUntilItsBytesAreWritten(t *testing.T) {
	for name, c := range map[string]struct {
		goOn func(*openFile)
		want string
	}{
		"the rest":           {func(f *openFile) { f.write("second third") }, "first second third"},
		"the rest in pieces": {func(f *openFile) { f.write("sec").write("ond") }, "first second"},
		"only some":          {func(f *openFile) { f.write("sec") }, "old"},
		"something else":     {func(f *openFile) { f.write("the third") }, "old"},
		"nothing":            {func(*openFile) {}, "old"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "old")
				a.wait()
				f := a.open("doc", overwrite).write("first ")
				a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Err: syscall.ENOSPC})
				require.ErrorIs(t, a.Write(t.Context(), f.process, f.handle, []byte("second"), f.offset), syscall.ENOSPC)
				a.disk.Heal()
				c.goOn(f)
				f.sync().close()
				require.Equal(t, c.want, requireSame(a, b)["doc"])
			})
		})
	}
}
