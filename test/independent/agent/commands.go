package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"strings"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// vouch runs a command, and returns its standard output even if it fails.
func vouch(ctx context.Context, program string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if args[0] == "wait" && cmd.ProcessState.ExitCode() == 3 { // The checks of status and quarantine judge what it left.
		err = nil
	} else if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, err
}

// command runs and records c, once parse has filled it in from the output.
func (a *agent) command(ctx context.Context, c *record.Command, parse func([]byte) error, args ...string) error {
	e := record.Event{Start: time.Now(), Command: c}
	if args[0] == "admin" {
		args = append(args, "--admin", a.layout.Admin)
	} else {
		args = append(args, "--state", a.node.State)
	}
	out, err := vouch(ctx, a.node.Argv[0], args...)
	if parse != nil {
		if parseErr := parse(out); err == nil {
			err = parseErr
		}
	}
	a.rec.Finish(e, err)
	return err
}

func into(v any) func([]byte) error {
	return func(out []byte) error { return json.Unmarshal(out, v) }
}

// do runs a device's command whose answer is its exit status.
func (a *agent) do(ctx context.Context, args ...string) error {
	return a.command(ctx, &record.Command{Name: args[0], Flags: strings.Join(args[1:], " ")}, nil, args...)
}

func (a *agent) fsck(ctx context.Context) error {
	c := &record.Command{Name: "fsck"}
	return a.command(ctx, c, into(&c.Fsck), "admin", "fsck", "--json")
}

func (a *agent) gc(ctx context.Context, grace string) error {
	return a.command(ctx, &record.Command{Name: "gc"}, nil, "admin", "gc", "--grace", grace)
}

func (a *agent) status(ctx context.Context) (record.Status, error) {
	c := &record.Command{Name: "status", Status: &record.Status{}}
	err := a.command(ctx, c, into(c.Status), "status", "--json")
	return *c.Status, err
}

func (a *agent) log(ctx context.Context, name string) ([]record.Revision, error) {
	c := &record.Command{Name: "log", Path: name}
	err := a.command(ctx, c, into(&c.Log), "log", path.Join(record.Folder, name), "--json")
	return c.Log, err
}

// doubts gives the reason for each marked revision of the folder.
func (a *agent) doubts(ctx context.Context) (map[string]string, error) {
	var log []struct{ Revision, Doubt string }
	err := a.command(ctx, &record.Command{Name: "log"}, into(&log), "log", record.Folder, "--json")
	doubts := map[string]string{}
	for _, entry := range log {
		if entry.Doubt != "" {
			doubts[entry.Revision] = entry.Doubt
		}
	}
	return doubts, err
}

func (a *agent) cat(ctx context.Context, where, revision string) error {
	c := &record.Command{Name: "cat", Revision: revision}
	return a.command(ctx, c, func(out []byte) error {
		c.Shape = content.Describe(out)
		return nil
	}, "cat", where, "--revision", revision)
}

// on runs a command on a file, or on the whole folder.
func (a *agent) on(ctx context.Context, command, name string) error {
	return a.command(ctx, &record.Command{Name: command, Path: name}, nil, command, path.Join(record.Folder, name))
}

// quarantine lists the items and reads each. One that cannot be read is Absent.
func (a *agent) quarantine(ctx context.Context) error {
	c := &record.Command{Name: "quarantine"}
	return a.command(ctx, c, func(out []byte) error {
		err := json.Unmarshal(out, &c.Quarantine)
		for i, item := range c.Quarantine {
			if data, err := os.ReadFile(item.File); err == nil {
				c.Quarantine[i].Shape = content.Describe(data)
			}
		}
		return err
	}, "quarantine", "list", "--json")
}

// admin repeats an administrator's command that is safe to repeat, until it succeeds.
func (a *agent) admin(ctx context.Context, args ...string) (out string, err error) {
	err = eventually(ctx, "vouch admin "+args[0], func() error {
		return a.command(ctx, &record.Command{Name: "admin", Flags: strings.Join(args, " ")}, func(printed []byte) error {
			out = strings.TrimSpace(string(printed))
			return nil
		}, append([]string{"admin"}, args...)...)
	})
	return out, err
}
