package e2e

import (
	"bufio"
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// answerAfter runs a command on the shared folder, says yes once meanwhile has returned, and gives the exit code.
func answerAfter(t *testing.T, bed *testbed.Bed, command string, meanwhile func()) int {
	cmd := exec.CommandContext(t.Context(), testbed.Program, "admin", "--admin", bed.Admin, "folder", command, "shared")
	answer, err := cmd.StdinPipe()
	require.NoError(t, err)
	question, err := cmd.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	_, err = bufio.NewReader(question).ReadString('?')
	require.NoError(t, err)
	meanwhile()
	_, err = io.WriteString(answer, "yes\n")
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, question)
	_ = cmd.Wait()
	return cmd.ProcessState.ExitCode()
}

func TestWhatIsSavedWhileTheQuestionWaitsIsNotDropped(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana := bed.Device(1)
	save := func(text string) func() {
		return func() {
			ana.Write("thesis", text)
			ana.Wait()
		}
	}
	save("first")()
	save("second")()
	require.Zero(t, answerAfter(t, bed, "drop-history", save("third")))
	require.Len(t, ana.History("thesis"), 2)

	require.Equal(t, 1, answerAfter(t, bed, "empty", save("fourth")))
	ana.Wait()
	require.Equal(t, "fourth", ana.Read("thesis"))
	require.Len(t, ana.History("thesis"), 3)

	require.Zero(t, answerAfter(t, bed, "empty", func() {}))
	ana.Wait()
	require.NoFileExists(t, ana.Path("thesis"))
}
