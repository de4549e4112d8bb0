package app

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"vouch/internal/brake"
	"vouch/internal/health"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const toldOfRestore = 30 * 24 * time.Hour

// matters are what awaits a decision in one folder.
type matters struct {
	Name, URL    string
	Unsettled    []unsettled
	Braked, Next string
}

// unsettled is a conflict copy or a doubted file.
type unsettled struct {
	item
	Original *item // What a copy lost to, if that is a living file.
}

type heldFile struct {
	health.HeldFile
	Raw []byte
}

// Why leaves out the device's advice, which is of commands that a Mac or a phone lacks.
func (f heldFile) Why() string {
	why, _, _ := strings.Cut(f.Summary(), ". Run `")
	return why
}

// kept is the work that does not leave one of the person's machines.
type kept struct {
	Device   string
	Held     []heldFile
	Stops    []stop
	Frozen   bool
	Unshared bool
}

type stop struct{ Folder, Deed string }

func (k kept) count() int {
	count := len(k.Held) + len(k.Stops)
	for _, is := range []bool{k.Frozen, k.Unshared} {
		if is {
			count++
		}
	}
	return count
}

func (a *App) attention(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	query, all := r.URL.Query(), make([]matters, len(me.Grants))
	only := query.Get("folder")
	err := a.eachFolder(me, func(i int, f folder) (err error) {
		if f.mayBeChanged() && (only == "" || only == f.title) {
			all[i], err = a.mattersIn(ctx, me, f, query.Get("page"), !query.Has("count"))
		}
		return err
	})
	if err != nil {
		return err
	}
	devices, err := a.devicesOf(ctx, me)
	if err != nil {
		return err
	}
	count, machines := 0, make([]kept, len(devices))
	for i, device := range devices {
		if machines[i], err = a.keptBy(ctx, me, device.Name); err != nil {
			return err
		}
		count += machines[i].count()
	}
	for _, m := range all {
		count += max(len(m.Unsettled), min(len(m.Next), 1)) + min(len(m.Braked), 1)
	}
	if query.Has("count") {
		answer(w, http.StatusOK, count)
	} else {
		v := view{"Title": "To settle", "Me": me, "Section": "/attention", "Folders": all, "Machines": machines, "Count": count}
		if restored := time.UnixMicro(int64(me.Device.Browser.Restored)); time.Since(restored) < toldOfRestore {
			v["Restored"] = restored.UnixNano()
		}
		render(w, http.StatusOK, "attention", v)
	}
	return nil
}

func (a *App) mattersIn(ctx context.Context, me *person, f folder, token string, withOriginals bool) (matters, error) {
	files, next, err := f.list(ctx, &wire.BrowseRequest{List: wire.BrowseRequest_UNSETTLED}, token)
	if err != nil {
		return matters{}, err
	}
	m := matters{Name: f.title, URL: f.address(""), Next: next}
	for _, file := range files {
		one := unsettled{item: file}
		if withOriginals && file.ConflictOf != 0 && file.IsFile() {
			reply, err := f.Browse(ctx, &wire.BrowseRequest{File: file.ConflictOf})
			if err != nil && rpc.CodeOf(err) != rpc.NotFound {
				return m, err
			} else if err == nil && reply.Found.Revision.Kind == wire.Kind_FILE {
				one.Original = new(f.item(reply.Found))
			}
		}
		m.Unsettled = append(m.Unsettled, one)
	}
	m.Braked, err = a.stoppedFor(ctx, me.Device.Name, f)
	return m, err
}

// stoppedFor returns nothing unless the brake has stopped the device there.
func (a *App) stoppedFor(ctx context.Context, device string, f folder) (deed string, _ error) {
	reply, err := a.admin.Meta.Brake(ctx, &wire.BrakeRequest{Folder: f.FolderID(), Device: device})
	if reply.GetStop() != nil {
		deed = brake.Deed(reply.Stop)
	}
	return deed, err
}

func (a *App) devicesOf(ctx context.Context, me *person) ([]*wire.Device, error) {
	detail, err := a.admin.Meta.Party(ctx, &wire.Party{Id: me.Device.UserId})
	return slices.DeleteFunc(detail.GetDevices(), func(d *wire.Device) bool { return d.IsBrowser() || d.Revoked }), err
}

func (a *App) keptBy(ctx context.Context, me *person, device string) (kept, error) {
	list, err := a.admin.Meta.Held(ctx, device)
	if err != nil {
		return kept{}, err
	}
	access, err := a.admin.Meta.Access(ctx, &wire.AccessRequest{Device: device})
	if err != nil {
		return kept{}, err
	}
	k := kept{Device: device, Frozen: access.Frozen, Unshared: list.Unshared, Stops: make([]stop, len(me.Grants))}
	for _, file := range list.Files {
		k.Held = append(k.Held, heldFile{health.DescribeHeld(file), file.Path})
	}
	err = a.eachFolder(me, func(i int, f folder) (err error) {
		k.Stops[i].Folder = f.title
		k.Stops[i].Deed, err = a.stoppedFor(ctx, device, f)
		return err
	})
	k.Stops = slices.DeleteFunc(k.Stops, func(s stop) bool { return s.Deed == "" })
	return k, err
}

func (a *App) settleHeld(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	name, file := r.PostFormValue("device"), &wire.HeldFile{Quarantine: r.PostFormValue("do") != "accept"}
	file.Path, _ = hex.DecodeString(r.PostFormValue("path")) // Anything else names no held file.
	file.Version, _ = strconv.ParseUint(r.PostFormValue("version"), 16, 64)
	devices, err := a.devicesOf(ctx, me)
	if err != nil {
		return err
	} else if !slices.ContainsFunc(devices, func(d *wire.Device) bool { return d.Name == name }) {
		return rpc.Errorf(rpc.NotFound, "you have no such device")
	}
	// The audit log puts the order itself down to the front.
	if err := a.admin.Meta.Note(ctx, fmt.Sprintf("user %q asks the web app to %s %.300q on %s", me.Device.User, file.Verb(), file.Path, name)); err != nil {
		return err
	} else if err := a.admin.Meta.Accept(ctx, &wire.AcceptOrder{Device: name, Files: []*wire.HeldFile{file}}); err != nil {
		return err
	}
	return goTo(w, r, "/attention")
}
