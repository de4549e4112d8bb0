package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// playSpare adds a server of each role in turn, lets it serve, and retires it
// as docs/operations.md says. Whatever it failed to hand back is lost with its disk.
func (a *agent) playSpare(ctx context.Context) error {
	dice := rand.New(rand.NewPCG(a.Seed, 0))
	roles := []string{"block", "meta", "gateway"}
	doom := a.Start.Add(sparesSlot * serverSlot)
	sleep(ctx, time.Until(a.Start))
	for n := 0; time.Since(a.Start) < a.Duration-5*time.Second && ctx.Err() == nil; n++ {
		for time.Now().After(doom) {
			doom = doom.Add(cycle * serverSlot)
		}
		role, leaves := roles[(n+int(a.Seed%3))%3], time.Now().Add(time.Second+upTo(dice, 8*time.Second))
		dies := time.Until(doom) < 10*time.Second
		if dies {
			role, leaves = "block", doom
		}
		if err := a.visit(ctx, role, n, leaves, dies); err != nil {
			return err
		}
	}
	return nil
}

func (a *agent) visit(ctx context.Context, role string, n int, leaves time.Time, dies bool) error {
	name, port := fmt.Sprint("spare-", role, n), 7500+2*n
	dir := filepath.Join(a.layout.Data, name)
	server := Node{Name: name, Ready: fmt.Sprintf("http://127.0.0.1:%d/ready", port+1),
		Argv: []string{a.node.Argv[0], "server", "--config", filepath.Join(dir, "server.toml")}}
	process := a.newProcess(server)
	defer os.RemoveAll(dir)
	defer process.stop(syscall.SIGKILL)
	err := a.during(&record.Fault{Kind: record.Join, Detail: name}, func() error {
		if _, err := a.admin(ctx, "server", "add", name, dir, "--role", role, "--address", fmt.Sprint(a.node.Host, ":", port), "--zone", a.node.Host); err != nil {
			return err
		}
		if a.Vault && role == "block" {
			if err := eventually(ctx, "the vault's key", func() error { return story.Vault{AdminDir: a.layout.Admin}.GiveKey(dir) }); err != nil {
				return err
			}
		}
		return errors.Join(process.start(), eventually(ctx, name, func() error { return ready(ctx, server) }))
	})
	if err != nil {
		return err
	}
	sleep(ctx, time.Until(leaves))
	if dies && a.mayFail(ctx, true, leaves.Add(serverSlot)) {
		return a.during(&record.Fault{Kind: record.Dead, Server: true, Detail: name}, func() error {
			process.stop(syscall.SIGKILL)
			_, err := a.admin(ctx, "server", "remove", name, "--dead")
			return err
		})
	}
	return a.during(&record.Fault{Kind: record.Retire, Detail: name}, func() error {
		if _, err := a.admin(ctx, "server", "drain", name); err != nil {
			return err
		}
		_, err := a.admin(ctx, "server", "remove", name)
		return err
	})
}
