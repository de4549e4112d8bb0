package demo

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// LaunchOutside is Launch by the program's own "demo" command, in a Dir that
// has not run before. So the program may be of any version.
func LaunchOutside(ctx context.Context, config Config) (layout Layout, stop func(), err error) {
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return layout, nil, err
	}
	child, err := Start(Process{
		Name: "demo", Log: filepath.Join(config.Dir, "log"),
		Argv: []string{config.Program, "demo", "--dir", config.Dir, "--devices", fmt.Sprint(config.Devices)},
	})
	if err != nil {
		return layout, nil, err
	}
	stop = func() { child.stopWithin(2 * stopTimeout) } // It must outlast its own children.
	for {
		select {
		case <-child.Exited():
			said, _ := os.ReadFile(child.Log) // The exit status alone is still worth reporting.
			return layout, nil, fmt.Errorf("the demo ended (%v): %s", child.cmd.ProcessState, bytes.TrimSpace(said))
		case <-ctx.Done():
			stop()
			return layout, nil, ctx.Err()
		case <-time.After(20 * time.Millisecond):
			if layout, err = ReadLayout(config.Dir); err == nil {
				return layout, stop, nil
			}
		}
	}
}
