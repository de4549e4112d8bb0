package apart_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/apart"
)

// The specimens are tests for the others to run. SPECIMEN says how the second one ends.

func TestMain(m *testing.M) {
	if os.Getenv("SPECIMEN") != "" {
		os.Exit(apart.Run(m))
	}
	m.Run()
}

func beSpecimen(t *testing.T) {
	if os.Getenv("SPECIMEN") == "" {
		t.Skip("only the other tests run it")
	}
	t.Log("process", os.Getpid())
}

func TestSpecimenOne(t *testing.T) { beSpecimen(t) }

func TestSpecimenTwo(t *testing.T) {
	switch beSpecimen(t); os.Getenv("SPECIMEN") {
	case "fails":
		t.Error("it fails")
	case "panics":
		panic("it panics")
	}
}

func runSpecimens(end string, flags ...string) (string, error) {
	cmd := exec.Command(os.Args[0], append(flags, "-test.run=^TestSpecimenOne$|menTwo")...)
	cmd.Env = append(os.Environ(), "SPECIMEN="+end)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestEachRunOfEachTestHasItsOwnProcess(t *testing.T) {
	output, err := runSpecimens("passes", "-test.v", "-test.count=3")
	require.NoError(t, err, output)
	processes := regexp.MustCompile(`process \d+`).FindAllString(output, -1)
	slices.Sort(processes)
	require.Len(t, slices.Compact(processes), 6, output)
}

func TestOneFailureFailsTheRunAndIsShown(t *testing.T) {
	for _, end := range []string{"fails", "panics"} {
		output, err := runSpecimens(end)
		require.Error(t, err)
		require.Contains(t, output, "--- FAIL: TestSpecimenTwo")
		require.Contains(t, output, "it "+end)
		require.NotContains(t, output, "TestSpecimenOne")
	}
}
