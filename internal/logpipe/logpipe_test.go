package logpipe

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type output struct {
	open  chan struct{}
	lines []string
}

func (o *output) Write(text []byte) (int, error) {
	<-o.open
	o.lines = append(o.lines, string(text))
	return len(text), nil
}

func TestAStalledOutputDelaysOneLineAndLosesOnlyWhatIsPastTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, began := &output{open: make(chan struct{})}, time.Now()
		log := New(t.Context(), out)
		for i := range 2 * backlog {
			fmt.Fprint(log, i)
		}
		require.Equal(t, patience, time.Since(began))
		close(out.open)
		synctest.Wait()
		require.Len(t, out.lines, backlog+1)
		for i, text := range out.lines {
			require.Equal(t, fmt.Sprint(i), text)
		}
		fmt.Fprint(log, "last")
		require.Equal(t, "last", out.lines[len(out.lines)-1], "a line is out before its writer goes on")
	})
}
