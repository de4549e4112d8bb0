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

// playAccess plays the stories of access side by side, since they mostly wait for leases. Their devices are in no other story.
func (a *agent) playAccess(ctx context.Context) error {
	errs := make([]error, len(story.Access))
	var stories sync.WaitGroup
	for i, access := range story.Access {
		stories.Go(func() {
			o := &office{agent: a}
			defer o.close()
			stage := o.stage(ctx)
			stage.Folder = fmt.Sprint("access", i)
			var host story.Device
			if host, errs[i] = stage.Enrol(fmt.Sprint("host", i), stage.Folder); errs[i] != nil {
				return
			}
			// Each seed has its stories meet other faults.
			sleep(ctx, time.Until(a.Start)+upTo(rand.New(rand.NewPCG(a.Seed, uint64(i))), a.Duration/2))
			stage.Play(access, stage.Folder+"-story", host, host)
		})
	}
	stories.Wait()
	return errors.Join(errs...)
}
