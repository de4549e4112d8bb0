package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRulesThatTwoRestoresTookBackBothKeepTheirFilesHere(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write(rulesName, "build\n")
		older := s.disaster(ana, ben)
		ben.write(rulesName, "build\n*.o\n")
		newer := s.disaster(ana, ben)
		ben.write(rulesName, "build\n*.o\n*.env\n")
		settle(ben, ana)
		for _, strike := range []func(){newer, older} {
			strike()
			connectInTurn(ana)
			time.Sleep(time.Minute)
		}
		ana.stop()
		ana.comeBack()
		ana.write("prod.env", "secret")
		ana.write("main.o", "secret")
		ana.write("ordinary", "work")
		ana.wait()
		require.Contains(t, s.contents(), "work")
		require.NotContains(t, s.contents(), "secret")
	})
}
