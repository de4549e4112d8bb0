package desktop

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/godbus/dbus/v5"

	"vouch/internal/device/rules/report"
)

// The Desktop Notifications Specification's names.
const (
	service = "org.freedesktop.Notifications"
	object  = "/org/freedesktop/Notifications"
)

const (
	lookEvery = 2 * time.Second
	// restFactor keeps listing very many files to a small share of the device's time.
	restFactor  = 20
	longestRest = 20 * time.Second
	patience    = 30 * time.Second
)

// Device is whose files the notices are about.
type Device interface {
	// Problems returns those that have a kind, and where their paths begin.
	Problems(ctx context.Context) (mount string, all []report.Problem, _ error)
	// Command runs vouch, and fails with what that said.
	Command(ctx context.Context, args []string) error
}

type notifier struct {
	device Device
	daemon dbus.BusObject
	log    *slog.Logger
	board  Board
	ids    map[report.Kind]uint32 // Of the notices that show.
	failed string                 // The last failure that was logged.
	work   sync.WaitGroup
}

// Run shows notices until ctx or the person's session ends.
func Run(ctx context.Context, device Device, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bus, err := dbus.SessionBusPrivateNoAutoStartup(dbus.WithContext(ctx), dbus.WithSignalHandler(dbus.NewSequentialSignalHandler()))
	if err != nil {
		return fmt.Errorf("there is no desktop session to notify: %w", err)
	}
	signals := make(chan *dbus.Signal)
	bus.Signal(signals)
	if err = bus.Auth(nil); err == nil {
		err = errors.Join(bus.Hello(),
			bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(service), dbus.WithMatchInterface(service)),
			bus.AddMatchSignalContext(ctx, dbus.WithMatchMember("NameOwnerChanged"), dbus.WithMatchArg(0, service)))
	}
	if err != nil {
		return fmt.Errorf("cannot join the desktop session: %w", err)
	}
	n := &notifier{device: device, daemon: bus.Object(service, object), log: log, ids: map[report.Kind]uint32{}}
	for look := time.NewTimer(0); ; {
		select {
		case signal, open := <-signals:
			if !open {
				cancel()
				n.work.Wait()
				return nil
			}
			n.hear(ctx, signal)
		case began := <-look.C:
			n.look(ctx)
			look.Reset(min(max(lookEvery, restFactor*time.Since(began)), longestRest))
		}
	}
}

// look leaves the notices as they are while the device does not answer.
func (n *notifier) look(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, all, err := n.device.Problems(ctx)
	if err == nil {
		for _, notice := range n.board.Update(all, time.Now()) {
			if err = n.show(ctx, notice); err != nil {
				n.board = Board{} // Nothing counts as told.
				break
			}
		}
	}
	if failure := fmt.Sprint(err); failure != n.failed {
		if n.failed = failure; err != nil {
			n.log.Warn("cannot notify for now", "error", err)
		}
	}
}

func (n *notifier) show(ctx context.Context, notice Notice) (err error) {
	if len(notice.Problems) == 0 {
		n.withdraw(ctx, notice.Kind)
		return nil
	}
	actions := []string{}
	for _, button := range notice.Buttons() {
		actions = append(actions, button.Label, button.Label)
	}
	n.ids[notice.Kind], err = n.post(ctx, n.ids[notice.Kind], notice.Summary(), notice.Body, actions)
	return err
}

// post shows text that stays until it is dismissed.
func (n *notifier) post(ctx context.Context, replaces uint32, summary string, bodyFor func(hasButtons bool) string, actions []string) (id uint32, _ error) {
	var can []string
	if err := n.daemon.CallWithContext(ctx, service+".GetCapabilities", 0).Store(&can); err != nil {
		return 0, err
	}
	body := bodyFor(slices.Contains(can, "actions"))
	if slices.Contains(can, "body-markup") {
		body = markup.Replace(body)
	}
	call := n.daemon.CallWithContext(ctx, service+".Notify", 0, "Vouch", replaces, "dialog-warning", summary, body, actions, map[string]dbus.Variant{}, int32(0))
	err := call.Store(&id)
	return id, err
}

// markup uses named entities alone, since some daemons show numbered ones as they are.
var markup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func (n *notifier) hear(ctx context.Context, signal *dbus.Signal) {
	if len(signal.Body) < 2 {
		return
	} else if strings.HasSuffix(signal.Name, ".NameOwnerChanged") && signal.Body[1] != "" { // The daemon has gone, with its notices.
		n.board = Board{}
		clear(n.ids)
	}
	for kind, id := range n.ids {
		isPress := signal.Name == service+".ActionInvoked"
		if signal.Body[0] != id || !isPress && signal.Name != service+".NotificationClosed" {
			continue
		}
		n.board.Closed(kind, time.Now())
		if !isPress {
			delete(n.ids, kind)
			return
		}
		n.withdraw(ctx, kind) // A second click must not act again.
		for _, button := range wording[kind].buttons {
			if board := n.board; signal.Body[1] == button.Label {
				n.work.Go(func() { n.press(ctx, board, kind, button) })
			}
		}
		n.board.Answered(kind)
	}
}

func (n *notifier) withdraw(ctx context.Context, kind report.Kind) {
	n.daemon.CallWithContext(ctx, service+".CloseNotification", dbus.FlagNoReplyExpected, n.ids[kind])
	delete(n.ids, kind)
}

func (n *notifier) press(ctx context.Context, board Board, kind report.Kind, button Button) {
	mount, all, failure := n.device.Problems(ctx)
	for _, command := range button.Commands(mount, board.Pressed(kind, all)) {
		failure = errors.Join(failure, n.device.Command(ctx, command))
	}
	if failure != nil && ctx.Err() == nil {
		const longest = 500
		summary := fmt.Sprintf("%q did not work", button.Label)
		if kind == report.Unavailable { // Offline a pin stands, though its command fails.
			summary = fmt.Sprintf("%q has not finished", button.Label)
		}
		body := func(bool) string { return fmt.Sprintf("%.*s", longest, failure) }
		if _, err := n.post(ctx, 0, summary, body, []string{}); err != nil {
			n.log.Warn("a button did not work", "error", failure)
		}
	}
}
