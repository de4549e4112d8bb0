package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// ModuleVariable names Samba's module. Without it no share is played.
const ModuleVariable = "VOUCH_SMB_MODULE"

// playWays plays the stories of the other ways in side by side, each in a folder of its own, for as long as the faults last.
func (a *agent) playWays(ctx context.Context) error {
	program, hostDir := a.node.Argv[0], filepath.Join(a.layout.Data, "share-host")
	servers := map[record.Topic]Node{
		record.Browsers: {Name: "front", Argv: []string{program, "admin", "web", "--listen", story.FrontAddress, "--admin", a.layout.Admin}},
		record.Shares:   {Name: "share-host", Dir: hostDir, Argv: []string{program, "smb", "serve", "--listen", "127.0.0.1:" + story.SharePort, "--dir", hostDir}},
	}
	errs := make([]error, len(story.Ways))
	var stories sync.WaitGroup
	for i, way := range story.Ways {
		if way.Topic == record.Shares && os.Getenv(ModuleVariable) == "" {
			continue
		}
		stories.Go(func() {
			o := &office{agent: a}
			defer o.close()
			stage := o.stage(ctx)
			stage.Folder = fmt.Sprint("way", i)
			var ann story.Device
			if ann, errs[i] = stage.Enrol(fmt.Sprint("colleague", i), stage.Folder); errs[i] != nil {
				return
			}
			if node, has := servers[way.Topic]; has {
				p := o.keep(node)
				stage.Way = story.Server{Data: node.Dir, Start: p.start, Kill: func() { p.stop(syscall.SIGKILL) }}
				errs[i] = p.start()
			}
			for n := 0; errs[i] == nil && (n == 0 || a.Long() && time.Since(a.Start) < a.Duration) && ctx.Err() == nil; n++ {
				stage.Play(way, fmt.Sprint(stage.Folder, "-", n), ann, ann)
			}
		})
	}
	stories.Wait()
	return errors.Join(errs...)
}
