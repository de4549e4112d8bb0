package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALinkGivesAFileThatWasAppendedTo(t *testing.T) {
	t.Parallel()
	s, text := startSite(t, 1), strings.Repeat("a first line\n", 30_000)
	dev := s.Device(1)
	dev.Write("log", text)
	for range 3 {
		dev.Wait()
		dev.Append("log", "one more\n")
		text += "one more\n"
	}
	dev.Wait()
	require.True(t, text == newTab(t).fetch(200, linkTo(dev, "log")+"?download"))
}
