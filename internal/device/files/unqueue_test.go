package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueuedFileThatIsMovedToAnIgnoredPlaceStaysThoughItsNameIsFilled(t *testing.T) {
	for way, fill := range map[string]func(*member, string, string){"written": (*member).write, "renamed": (*member).replace} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.disconnect()
				a.write("settings", "secret")
				time.Sleep(time.Minute)
				a.rename("settings", "private/settings")
				fill(a, "settings", "template")
				time.Sleep(time.Minute)
				a.connect()
				requireNoLeak(a, b)
				require.Equal(t, "template", b.read("settings"))
				require.Equal(t, "secret", a.read("private/settings"))
			})
		})
	}
}

func TestAQueuedFileStaysWhenItsDirectoryIsMovedIntoARulesReach(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "/app/settings\n")
		a.disconnect()
		a.mkdir("new")
		a.write("new/settings", "secret")
		a.write("new/code", "work")
		time.Sleep(time.Minute)
		a.rename("new", "app")
		time.Sleep(time.Minute)
		a.connect()
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("app/code"))
		require.Equal(t, "secret", a.read("app/settings"))
		require.Empty(t, a.Status().Problems)
	})
}
