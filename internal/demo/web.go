package demo

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/rpc"
	"vouch/internal/web"
	"vouch/internal/web/app"
	"vouch/internal/wire"
)

// User is whom the demo's own address signs in. Its first use adds them.
const User = "you"

// announcePatience is for servers that have just been upgraded, and have yet to agree on a format.
const announcePatience = 10 * time.Second

// webSettings outlast a run, so that links and that address do.
type webSettings struct {
	Listen string `toml:"listen"`
	Key    string `toml:"key"`
}

func (d *Demo) webSettings() (settings webSettings, _ error) {
	path := filepath.Join(d.config.Dir, "web.toml")
	if err := config.Load(path, &settings); !errors.Is(err, fs.ErrNotExist) {
		cluster.KeepAddress(settings.Listen)
		return settings, err
	}
	addresses, err := cluster.FreeAddresses(1)
	if err != nil {
		return settings, err
	}
	settings = webSettings{addresses[0], rand.Text()}
	return settings, config.Save(path, settings)
}

// startWeb serves from this process, as the console does.
func (d *Demo) startWeb(ctx context.Context) error {
	if !d.config.Web {
		return nil
	}
	settings, err := d.webSettings()
	if err != nil {
		return err
	}
	address := "http://" + settings.Listen
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return err
	}
	d.Web, d.WebSignIn = address, address+"/demo/"+settings.Key
	ctx, d.stopWeb = context.WithCancel(context.WithoutCancel(ctx))
	announced, hasAnnounced := context.WithTimeout(ctx, announcePatience)
	go func() {
		defer hasAnnounced()
		web.Announce(ctx, d.admin, &wire.WebAddress{Url: address})
	}()
	<-announced.Done()
	site := web.Routes(ctx, d.admin)
	go func() {
		if err := quiethttp.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(address+r.URL.Path), []byte(d.WebSignIn)) == 0 {
				site.ServeHTTP(w, r)
			} else if err := d.admit(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
			}
		})); err != nil {
			d.died <- fmt.Errorf("the web app ended: %w", err)
		}
	}()
	return nil
}

func (d *Demo) admit(w http.ResponseWriter, r *http.Request) error {
	err := d.admin.ChangeAccess(r.Context(), &wire.AccessStep{Verb: wire.AccessStep_ADD, Party: wire.UserNamed(User)})
	if err == nil {
		err = d.admin.Change(context.WithoutCancel(r.Context()), &wire.Change{Memberships: []*wire.Membership{{Folder: Folder, Device: "user:" + User, Permission: wire.Permission_WRITE}}})
	}
	if err != nil && rpc.CodeOf(err) != rpc.Exists {
		return err
	}
	return app.Admit(w, r, d.admin, User, "/")
}
