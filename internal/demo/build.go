package demo

import (
	"fmt"
	"os/exec"
)

// Build compiles vouch to path. The working directory must be inside its source.
func Build(path string, race bool) error {
	output, err := exec.Command("go", "build", fmt.Sprint("-race=", race), "-o", path, "vouch/cmd/vouch").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build vouch: %w\n%s", err, output)
	}
	return nil
}
