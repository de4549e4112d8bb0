package apps

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// session is a program that stays running while the test does other things.
type session struct {
	t      *testing.T
	cmd    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Scanner
	// echo is a command that makes the program print the word "answered".
	echo string
	// nudge, if set, is typed whenever the program is slow to answer.
	nudge string
}

func startSession(t *testing.T, d testbed.Device, program, echo string) *session {
	t.Helper()
	cmd := shell(t, d.Path("."), "exec "+program+" 2>&1")
	input, err := cmd.StdinPipe()
	require.NoError(t, err)
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.ProcessState == nil {
			_ = cmd.Cancel()
			_ = cmd.Wait()
		}
	})
	return &session{t, cmd, input, bufio.NewScanner(output), echo, ""}
}

func sqlite(t *testing.T, d testbed.Device, name string) *session {
	t.Helper()
	return startSession(t, d, "sqlite3 -bail "+name, ".print answered")
}

func vim(t *testing.T, d testbed.Device, name, settings string) *session {
	t.Helper()
	s := startSession(t, d, "vim -e -s -N -u NONE -i NONE --cmd 'set updatecount=1 "+settings+"' "+name, "!echo answered")
	// When vim sees that a file has changed, it asks before writing, and people say yes.
	// If it has not asked, this only yanks a line.
	s.nudge = "y\n"
	s.do("")
	return s
}

// do sends commands, and returns what they printed once they have run.
func (s *session) do(commands string) string {
	s.t.Helper()
	_, err := fmt.Fprintln(s.input, strings.TrimSpace(commands+"\n"+s.echo))
	require.NoError(s.t, err)
	nudges := time.NewTicker(200 * time.Millisecond)
	defer nudges.Stop()
	go func() {
		for {
			select {
			case <-nudges.C:
				_, _ = io.WriteString(s.input, s.nudge)
			case <-s.t.Context().Done():
				return
			}
		}
	}()
	var lines []string
	for s.output.Scan() {
		if strings.HasSuffix(s.output.Text(), "answered") {
			return strings.Join(lines, "\n")
		}
		lines = append(lines, s.output.Text())
	}
	require.FailNow(s.t, "the program ended", "after %s:\n%s", commands, strings.Join(lines, "\n"))
	return ""
}

func (s *session) quit(command string) {
	s.t.Helper()
	_, err := fmt.Fprintln(s.input, command)
	require.NoError(s.t, err)
	require.NoError(s.t, s.input.Close())
	require.NoError(s.t, s.cmd.Wait())
}
