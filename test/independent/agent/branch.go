package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// playBranch plays the stories that harm servers.
func (a *agent) playBranch(ctx context.Context) error {
	const name = "branch"
	return a.onBranch(ctx, name, func(stage story.Stage) error {
		ann, bob, err := cast(stage)
		for n := 0; err == nil && n < len(story.Apart); n++ {
			stage.Play(story.Apart[n], fmt.Sprint(name, n), ann, bob)
		}
		return err
	})
}

// makeVault has the cluster under load keep a vault, which soon has the only copy of each block.
func (a *agent) makeVault(stage story.Stage) error {
	if err := (story.Vault{AdminDir: a.layout.Admin}).Make(stage.Admin); err != nil {
		return err
	}
	_, err := stage.Admin("vault", "set", "--local-for", "5s", "--outlasts-a-site")
	return err
}

// playRehearsal restores that vault.
func (a *agent) playRehearsal(ctx context.Context, live story.Stage) error {
	const name = "rehearsal"
	witness, err := live.Enrol("witness", "witnessed", record.Folder)
	if err != nil {
		return err
	}
	return a.onBranch(ctx, name, func(stage story.Stage) error {
		stage.Folder = "witnessed"
		stage.Play(story.Rehearsal(story.Vault{AdminDir: a.layout.Admin}), name, witness, witness)
		return nil
	})
}

// onBranch runs a small cluster within the office's machine, for as long as play does.
func (a *agent) onBranch(ctx context.Context, name string, play func(story.Stage) error) error {
	branch := *a
	branch.layout = Layout{Data: filepath.Join(a.layout.Data, name)}
	branch.node.Mount, branch.Records = a.node.Mount+"."+name, filepath.Join(a.Records, name)
	servers := strings.Fields("meta1 meta2 meta3 block1 block2 block3 gateway1")
	if err := errors.Join(os.Mkdir(branch.Records, 0o755),
		branch.layout.Found(a.node.Argv[0], branch.layout.Data, servers, slices.Repeat([]string{a.node.Host}, len(servers)))); err != nil {
		return err
	}
	o := &office{agent: &branch}
	defer o.close()
	stage := o.stage(ctx)
	stage.Servers = map[string]story.Server{}
	for _, node := range branch.layout.Servers {
		p := o.keep(node)
		stage.Servers[node.Name] = story.Server{
			Data: node.Dir, Start: p.start,
			Kill:  func() { p.stop(syscall.SIGKILL) },
			Ready: func() error { return ready(ctx, node) },
		}
		if err := p.start(); err != nil {
			return err
		}
	}
	return play(stage)
}
