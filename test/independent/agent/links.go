package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

// links is how many are being visited at a time.
const links = 3

// front is a web front on this machine's loopback, where links then lead.
func (a *agent) front() Node {
	return Node{Name: a.node.Name + "-web", Argv: []string{a.node.Argv[0], "admin", "web", "--listen", "127.0.0.1:7443", "--admin", a.layout.Admin}}
}

// share makes a link to a file that is being saved, and visits it until well after it has expired or been taken back.
func (d *device) share(ctx, load context.Context, dice *rand.Rand) {
	node := pick(dice, d.layout.Devices[listener+1:]...)
	name := pick(dice, journalName(node), pick(dice, frameNames(node)...), ownName(node, dice.IntN(ownFiles)), racedName(dice.IntN(racedFiles)))
	lasts, expires := time.Duration(3+dice.IntN(20))*time.Second, dice.IntN(2) == 0
	args := []string{"link", "add", path.Join(record.Folder, name)}
	if expires {
		args = append(args, "--expires", lasts.String())
	}
	visit, asked := record.Visit{Path: name}, time.Now()
	if d.command(ctx, &record.Command{Name: "link", Path: name}, func(out []byte) error {
		visit.Link = strings.TrimSpace(string(out))
		return nil
	}, args...) != nil {
		return
	}
	visitFor := func(span time.Duration) {
		for end := time.Now().Add(span); time.Now().Before(end) && sleep(load, upTo(dice, d.Pace)); {
			e := record.Event{Start: time.Now(), Visit: &visit}
			status, body, err := download(ctx, visit.Link)
			visit.Status, visit.Shape = status, content.Describe(body)
			d.rec.Finish(e, err)
		}
	}
	if expires {
		visit.Ending, visit.Ended = asked.Add(lasts), time.Now().Add(lasts)
	}
	visitFor(lasts)
	if !expires {
		visit.Ending = time.Now()
		if d.do(ctx, "link", "remove", visit.Link) != nil {
			return
		}
		visit.Ended = time.Now()
	}
	visitFor(7 * time.Second)
}

func download(ctx context.Context, link string) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, link+"?download", nil)
	if err != nil {
		return 0, nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	return reply.StatusCode, body, err
}

// playAccess plays the stories of access side by side, since they mostly wait for leases. Their devices are in no other story.
func (a *agent) playAccess(ctx context.Context) error {
	front := a.newProcess(a.front())
	defer front.stop(syscall.SIGTERM)
	errs := make([]error, len(story.Access))
	var stories sync.WaitGroup
	for i, access := range story.Access {
		stories.Go(func() {
			o := &office{agent: a}
			defer o.close()
			stage := o.stage(ctx)
			stage.Folder = fmt.Sprint("access", i)
			stage.Visit = func(link string) (int, []byte, error) { return download(ctx, link) }
			var host story.Device
			if host, errs[i] = stage.Enrol(fmt.Sprint("host", i), stage.Folder); errs[i] != nil {
				return
			}
			// Each seed has its stories meet other faults.
			sleep(ctx, time.Until(a.Start)+upTo(rand.New(rand.NewPCG(a.Seed, uint64(i))), a.Duration/2))
			stage.Play(access, stage.Folder+"-story", host, host)
		})
	}
	err := front.start()
	stories.Wait()
	return errors.Join(append(errs, err)...)
}
