package testbed

import (
	_ "embed"
	"flag"
	"fmt"
	"os"
	"os/exec"
)

var asUser = flag.Bool("as-user", false, "when root, run the tests as an ordinary user, and the client with fewer rights than they have")

const (
	builtVariable = "VOUCH_TEST_BUILT"   // Names Program, once it has been built.
	userVariable  = "VOUCH_TEST_AS_USER" // Set by user.sh.
)

//go:embed user.sh
var userScript string

// rerunAsUser runs this test program again as user.sh describes.
func rerunAsUser() (code int, _ error) {
	dir, err := os.MkdirTemp("", "vouch-user-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(dir)
	cmd := exec.Command("unshare", append([]string{"--mount", "bash", "-c", userScript, "user.sh", dir, Program}, os.Args...)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		return 1, fmt.Errorf("as an ordinary user: %w", err)
	}
	return 0, nil
}

// AsUser reports whether -as-user is in effect.
func AsUser() bool { return os.Getenv(userVariable) != "" }
