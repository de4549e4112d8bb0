package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"vouch/test/independent/story"
)

// playAside plays its stories side by side, since they mostly wait. Their devices are in no other story.
func (a *agent) playAside(ctx context.Context, name string, latest time.Duration, all ...story.Story) error {
	errs := make([]error, len(all))
	var stories sync.WaitGroup
	for i, aside := range all {
		stories.Go(func() {
			o := &office{agent: a}
			defer o.close()
			stage := o.stage(ctx)
			stage.Folder = fmt.Sprint(name, i)
			var host story.Device
			if host, errs[i] = stage.Enrol("host-"+stage.Folder, stage.Folder); errs[i] != nil {
				return
			}
			// Each seed has its stories meet other faults.
			sleep(ctx, time.Until(a.Start)+upTo(rand.New(rand.NewPCG(a.Seed, uint64(i))), latest))
			stage.Play(aside, stage.Folder+"-story", host, host)
		})
	}
	stories.Wait()
	return errors.Join(errs...)
}
