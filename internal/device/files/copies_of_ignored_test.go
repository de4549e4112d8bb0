package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesOfWhatStaysStayToo(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "/settings\n")
		for _, directory := range []string{".ssh (1)", ".gnupg copy", ".aws~", ".ssh.old.1", ".ssh-2027-01-09", ".~tmp~"} {
			a.mkdir(directory)
			a.write(directory+"/settings", "secret")
		}
		for _, name := range []string{".env(1)", "id_rsa(1)", "id_rsa.1", "id_rsa.bak.1", ".netrc.1"} {
			a.write(name, "secret")
		}
		for _, directory := range []string{".aws-sam", ".sshd", "tmp"} {
			a.mkdir(directory)
			a.write(directory+"/settings", "work")
			requireNoLeak(a, b)
			require.Equal(t, "work", b.read(directory+"/settings"))
		}
	})
}

func TestALostIndexRemembersDeletedRulesForNewNames(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withNestedRules(s)
		a.write("app/deep/old.key", "secret")
		b.remove("app/" + rulesName)
		settle(b, a)
		time.Sleep(time.Minute)
		a.loseIndex()
		a.comeBack()
		time.Sleep(time.Minute)
		a.write("app/deep/new.key", "secret")
		requireNoLeak(a, b)
	})
}

func TestAFileThatSoundsPrivateAwaitsItsCopiersEnd(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.write("server.key", "secret")
		tar.write("site.pem", "work")
		tar.write("main", "work")
		time.Sleep(time.Minute)
		require.Equal(t, "work", b.read("main"))
		tar.write(rulesName, "*.key\n")
		tar.exit()
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("site.pem"))
	})
}
