package files_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func TestALikelySecretStaysAndAPlainOneIsNamedWhenItsRulesAreLate(t *testing.T) {
	for way, delay := range map[string]func(a, tar *member){
		"slow copier":    func(_, _ *member) { time.Sleep(time.Minute) },
		"killed copier":  func(_, tar *member) { tar.endWith(finished.KilledBy(finished.Interrupt)) },
		"killed client":  func(a, _ *member) { a.crash() },
		"stopped client": func(a, _ *member) { a.startAgain() },
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				tar := a.tool("tar")
				tar.mkdir("p")
				tar.mkdir("p/.ssh")
				tar.write("p/.ssh/server", "secret")
				tar.write("p/.env", "secret")
				tar.write("p/pay roll", "figures")
				tar.write("p/code", "work")
				time.Sleep(time.Second)
				delay(a, tar)
				requireNoLeak(a, b)
				require.ElementsMatch(t, []string{"p/pay roll", "p/code"}, b.names("p"))
				require.Equal(t, []string{"p/.env", "p/.ssh", "p/.ssh/server"}, a.problemPaths())

				a.write("p/"+rulesName, ".env\n.ssh\npay roll\n")
				settle(a, b)
				a.startAgain()
				require.Equal(t, []string{"p/pay roll"}, a.problemPaths())
				require.Contains(t, a.Status().Problems[0].Message, "`vouch admin purge 'shared/p/pay roll' --yes`")
				require.Empty(t, b.Status().Problems)
			})
		})
	}
}

func TestALikelySecretLeavesOnlyIfItIsAcceptedByName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.mkdir("app")
		a.mkdir(".ssh")
		a.write(".ssh/config", "secret")
		a.replace("app/.env", "secret")
		require.NoError(t, a.Accept("shared"))
		requireNoLeak(a, b)
		require.Equal(t, []string{".ssh", ".ssh/config", "app/.env"}, a.problemPaths())

		require.NoError(t, a.Accept("shared/app/.env"))
		require.NoError(t, a.Accept("shared/.ssh"))
		settle(a, b)
		require.Equal(t, "secret", b.read(".ssh/config"))
		for i, save := range []func(string, string){a.write, b.write, a.replace, b.replace} {
			save("app/.env", fmt.Sprint(i))
			settle(a, b)
			require.Equal(t, fmt.Sprint(i), requireSame(a, b)["app/.env"])
		}
		b.rename("app/.env", ".env")
		settle(a, b)
		require.Equal(t, "3", a.read(".env"))
		require.NoError(t, a.Accept("shared/.env")) // The last save replaced its own, unread.
		require.Empty(t, append(a.problemPaths(), b.problemPaths()...))

		b.write(".ssh/deploy", "key")
		settle(a, b)
		require.Equal(t, []string{".ssh/config"}, a.names(".ssh"))
	})
}

func TestATemplateThatIsGivenALikelySecretsNameStopsSyncing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".env.example", "template")
		a.wait()
		a.rename(".env.example", ".env")
		a.write(".env", "secret")
		requireNoLeak(a, b)
		require.Equal(t, []string{".env"}, a.problemPaths())
	})
}

func TestTheNoticeOfALateRuleEndsWithTheRuleOrOnceItIsAccepted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, bystander := s.join("a"), s.join("b"), s.join("c")
		a.mkdir("new")
		for _, name := range []string{"one", "two", "new/three"} {
			a.write(name, "work")
		}
		settle(a, b)
		b.write(rulesName, "one\ntwo\n/app/three\n")
		settle(a, b, bystander)
		require.Equal(t, []string{"one", "two"}, b.problemPaths())
		require.Empty(t, bystander.problemPaths())
		a.rename("new", "app")
		a.wait()
		require.Equal(t, []string{"app/three", "one", "two"}, a.problemPaths())

		require.NoError(t, a.Accept("shared/one"))
		b.write(rulesName, "one\n")
		settle(a, b)
		require.Empty(t, a.problemPaths())
	})
}

func TestALikelySecretStaysInPlaceWhenTheIndexIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".env", "secret")
		a.wait()
		a.loseIndex()
		a.comeBack()
		requireNoLeak(a, b)
		require.Equal(t, "secret", a.read(".env"))
	})
}

func TestALikelySecretThatAColleaguesDisplacesIsStillOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".env", "secret")
		b.write(".env", "template")
		require.NoError(t, b.Accept("shared/.env"))
		settle(b, a)
		require.NoError(t, a.Accept("shared"))
		requireNoLeak(a, b)
		require.Len(t, a.names(""), 2)
	})
}

func TestARaceOnALikelySecretThatWasAcceptedEndsLikeAnyOther(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".env", "template")
		require.NoError(t, a.Accept("shared/.env"))
		settle(a, b)
		b.disconnect()
		a.write(".env", "first")
		b.write(".env", "second")
		a.wait()
		b.connect()
		settle(b, a)
		require.Len(t, requireSame(a, b), 2)
		require.Equal(t, "first", b.read(".env"))
		b.rename(slices.Max(b.names("")), ".env")
		settle(b, a)
		require.Equal(t, tree{".env": "second"}, requireSame(a, b))
	})
}
