// Package known marks the tests of bugs that are still open. A marked test runs
// in full, and passes only if it shows the stated fault and no other.
package known

import (
	"strings"
	"testing"
)

// Fails expects the fault that a test found to mention reason. No fault at all
// fails the test, so that a fix must remove the mark.
func Fails(t testing.TB, reason string, fault error) {
	t.Helper()
	if fault == nil {
		t.Errorf("the known issue %q did not show: remove its mark, and its row in docs/known-issues.md", reason)
		return
	}
	Races(t, reason, fault)
}

// Races is Fails for a bug that does not show in every run.
func Races(t testing.TB, reason string, fault error) {
	t.Helper()
	switch {
	case fault == nil:
		t.Logf("the known issue %q did not show in this run", reason)
	case strings.Contains(fault.Error(), reason):
		t.Logf("known issue: %v", fault)
	default:
		t.Errorf("expected the known issue %q, but: %v", reason, fault)
	}
}
