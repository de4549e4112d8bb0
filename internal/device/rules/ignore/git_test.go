package ignore

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Random rules must ignore just what git would. Left out are `\/`, and "a**/", where git departs from its manual.
func TestRulesAgreeWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	dir := t.TempDir()
	git := func(input string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), "git", append([]string{"-C", dir}, args...)...)
		cmd.Env, cmd.Stdin = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null"), strings.NewReader(input)
		output, _ := cmd.Output() // It exits 1 if nothing is ignored.
		return string(output)
	}
	git("", "init", "-q")
	var paths []string
	isDir := map[string]bool{}
	for _, parent := range []string{"", "a/", "b/", "a/a/", "a/b/", "b/a/", "a/b/a/"} {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, parent), 0o755))
		isDir[strings.TrimSuffix(parent, "/")] = true
		for _, name := range []string{"a", "b", "ab", "a.o", "1", "A", "a ", " a", "#a", "!a", "*", "[a]", "]", "-", "é", `a\b`} {
			paths = append(paths, parent+name)
		}
	}
	pieces := []string{
		"a", "b", "a", "b", "*", "*", "**", "**", "?", "*.o", "a*", "**b", "[ab]", "[!a]", "[^a]", "[a-c]*", "[[:digit:]]", "[]]", "[a-]", "[a",
		`\#a`, `\!a`, `\*`, `a\ `, "a ", " a", "#a", `\[a]`, "é", `a\\b`, "{a,b}",
	}
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 600 {
		var text string
		for range 1 + random.IntN(3) {
			text += pick("", "", "!") + pick("", "", "/") + pick(pieces...)
			for random.IntN(2) == 0 {
				text += "/" + pick(pieces[:12]...)
			}
			text += pick("", "", "", "/", "  ") + "\n"
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, ".gitignore"), []byte(text), 0o644))
		ignored := strings.Split(git(strings.Join(paths, "\x00"), "check-ignore", "--stdin", "-z"), "\x00")
		rules, err := Parse([]byte(text))
		require.NoError(t, err)
		for _, path := range paths {
			if want := slices.Contains(ignored, path); want != rules.Match(path, isDir[path]) {
				t.Errorf("with %q, git says that %q is ignored: %v", text, path, want)
				break
			}
		}
	}
}
