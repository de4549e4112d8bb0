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

	"vouch/test/independent/story"
)

// playBranch plays the stories that harm servers, on a small cluster within the office's machine.
func (a *agent) playBranch(ctx context.Context) error {
	const name = "branch"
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
	ann, bob, err := cast(stage)
	if err != nil {
		return err
	}
	for n, apart := range story.Apart {
		stage.Play(apart, fmt.Sprint(name, n), ann, bob)
	}
	return nil
}
