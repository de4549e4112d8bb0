package device

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"strings"
	"time"

	"vouch/internal/access"
	"vouch/internal/clock"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/verdict"
)

const tellPatience = 3 * time.Second

var (
	errStopped = errors.New("those saves are on no server, and cannot leave until a person acts: see `vouch status`")
	errRefused = errors.New("nothing can sync until this device is enrolled again")
)

// WaitAt waits for the device that runs in state. It lists the saves that did not leave: with an error
// those that wait for a person, and without one those that went to quarantine meanwhile.
func WaitAt(ctx context.Context, state string) (stopped []report.Problem, _ error) {
	var listed bytes.Buffer
	_, err := CallWait.Do(ctx, state, false, socket.Watcher{Output: &listed})
	if listed.Len() > 0 {
		err = errors.Join(err, gob.NewDecoder(&listed).Decode(&stopped))
	}
	return stopped, err
}

// waitForAll also covers the folders that the device has been given, and has yet to hear of.
func (d *Device) waitForAll(ctx context.Context, wait func(context.Context) error) error {
	return d.syncer.Wait(ctx, func(ctx context.Context) error {
		check := d.syncer.KnownFolders()
		if d.intake != nil {
			if err := d.intake.AwaitMended(ctx); err != nil {
				return err
			}
		}
		if err := wait(ctx); err != nil {
			return err
		}
		return check(ctx)
	})
}

// tellHeld runs when a machine may be about to go for good: after a wait, and as the client stops.
func (d *Device) tellHeld(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tellPatience)
	defer cancel()
	if connection, _ := d.syncer.Status(); connection.Connected {
		d.holds.Tell(ctx)
		d.downloads.Tell(ctx)
	}
}

// takeLeave has a farm's node count its unsent changes as held. Nobody comes back to such a machine unless an alarm says so.
func (d *Device) takeLeave() {
	if access.IsNode(d.Name()) && !d.restarts {
		status := d.core.Status()
		d.holds.Leave(status.Pending + status.Braked)
	}
	d.tellHeld(context.Background())
}

func (d *Device) waitOrStop(ctx context.Context, s *socket.Stream) error {
	var stopped []report.Problem
	defer d.tellHeld(ctx)
	before, _ := d.Quarantine().List() // What cannot be listed counts as new.
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(d.awaitRefusal(waiting)) }()
	err := d.waitForAll(waiting, func(ctx context.Context) (err error) {
		if stopped, err = d.core.WaitOrStop(ctx); len(stopped) > 0 {
			stop(nil)
		}
		return err
	})
	if refusal := context.Cause(waiting); err != nil && errors.Is(refusal, errRefused) {
		briefly, cancel := context.WithTimeout(ctx, tellPatience)
		defer cancel()
		return errors.Join(refusal, gob.NewEncoder(s).Encode(d.core.StoppedEverywhere(briefly)))
	} else if len(stopped) > 0 {
		return errors.Join(errStopped, gob.NewEncoder(s).Encode(stopped))
	} else if err != nil {
		return err
	}
	d.settleLocks(ctx)
	after, err := d.Quarantine().List()
	return errors.Join(err, gob.NewEncoder(s).Encode(workSetAside(before, after)))
}

// awaitRefusal returns why the cluster refuses this device, once it does. It is nil if ctx ends first.
func (d *Device) awaitRefusal(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		if connection, _ := d.syncer.Status(); connection.Denied {
			return fmt.Errorf("%w: %s", errRefused, connection.Offline)
		}
	}
	return nil
}

// workSetAside lists the new items in quarantine, but for rot, which is nobody's work and has been repaired.
func workSetAside(before, after []quarantine.Item) (problems []report.Problem) {
	old := map[string]bool{}
	for _, item := range before {
		old[item.ID] = true
	}
	for _, item := range after {
		if !old[item.ID] && !strings.HasPrefix(item.Reason, string(verdict.Rot)) {
			problems = append(problems, report.Problem{Path: item.Path, Message: item.Reason + ". Its bytes are in quarantine, as " + item.ID})
		}
	}
	return problems
}
