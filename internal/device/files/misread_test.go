package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASaveThatShortensAFileWhichCouldNotBeReadIsMarked(t *testing.T) {
	acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
		a := withGoodDoc(s)
		_, err := a.Evict("shared/doc", nil)
		require.NoError(t, err)
		a.disconnect()
		_, err = a.program().tryRead("doc")
		require.Error(t, err)
		interrupt(a)
		a.replace("doc", "nothing")
		a.connect()
		a.wait()
		require.Contains(t, s.markOn("doc"), "could not be read")
	})
}
