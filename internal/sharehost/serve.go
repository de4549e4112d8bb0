package sharehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"vouch/internal/device"
	"vouch/internal/device/front/mount"
	"vouch/internal/device/front/socket"
	"vouch/internal/sharehost/samba"
)

// callReload returns once the running host follows its settings.
const callReload socket.Call[socket.None, socket.None] = "reload logins"

// Config says what to serve.
type Config struct {
	Dir     string
	Listen  netip.AddrPort // See ParseAddress.
	Module  string
	Program string // It runs each device.
	Logger  *slog.Logger
	Ready   func(logins int)
}

type server struct {
	Config
	mu      sync.Mutex
	devices map[string]hostedDevice // By login.
}

type hostedDevice struct {
	*child
	account samba.Account
}

// Serve runs a host until ctx ends. One device that cannot start keeps no other from it.
func Serve(ctx context.Context, cfg Config) (err error) {
	if cfg.Module, err = filepath.Abs(cfg.Module); err != nil {
		return err
	} else if _, err := findSamba(ctx, cfg.Module); err != nil {
		return err
	} else if err := cmp.Or(mount.Check(), create(cfg.Dir)); err != nil {
		return err
	}
	h, err := Load(cfg.Dir)
	if err != nil {
		return err
	}
	release, err := h.claim(cfg)
	if err != nil {
		return err
	}
	defer release()
	commands, err := socket.Listen(h.dir)
	if err != nil {
		return err
	}
	defer commands.Close()
	s := &server{Config: cfg, devices: map[string]hostedDevice{}}
	defer s.stopDevices(h, nil)
	if err := s.reload(ctx); err != nil && ctx.Err() == nil {
		s.Logger.Error("not every login can be served", "error", err)
	}
	smbd := h.smbd(cfg.Module, cfg.Listen).start(s.Logger)
	defer smbd.end()
	if err := smbd.await(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	cfg.Ready(len(s.devices))
	mux := socket.Mux{}
	callReload.Handle(mux, func(ctx context.Context, _ socket.None, _ *socket.Stream) (socket.None, error) {
		return false, s.reload(ctx)
	})
	socket.Serve(ctx, commands, mux)
	return nil
}

// claim prepares the host's directory under /run, unless it or the address is in use.
func (h *Host) claim(cfg Config) (release func(), err error) {
	if err := makeReachable(filepath.Dir(h.runDir()), h.runDir(), filepath.Join(h.runDir(), "in")); err != nil {
		return nil, err
	}
	lock := flock.New(h.runDir(), flock.SetFlag(os.O_RDONLY))
	if taken, err := lock.TryLock(); !taken {
		return nil, cmp.Or(err, fmt.Errorf("the share host in %s is running already", h.dir))
	}
	release = func() {
		_ = errors.Join(os.RemoveAll(h.sambaFile("")), os.Remove(filepath.Join(h.runDir(), "in")), os.Remove(h.runDir()), lock.Close())
	}
	h.endStragglers()
	probe, err := net.Listen("tcp", Address(cfg.Listen)) // Samba would share the port with another Samba.
	if err == nil {
		err = errors.Join(
			probe.Close(), os.RemoveAll(h.sambaFile("")), makeReachable(h.sambaFile("")), os.Mkdir(h.sambaFile("private"), 0o700),
			os.Symlink(cfg.Module, h.sambaFile(samba.ModuleFile)),
			os.WriteFile(h.sambaFile(configFile), []byte(samba.Config(h.sambaFile(""), h.mount("%u"), cfg.Listen)), 0o644),
		)
	}
	if err != nil {
		release()
	}
	return release, err
}

// makeReachable makes directories that every login can pass through.
func makeReachable(directories ...string) (err error) {
	for _, directory := range directories {
		err = cmp.Or(err, os.MkdirAll(directory, 0o755), os.Chmod(directory, 0o755))
	}
	return err
}

// reload reports the devices that it could not start. They are tried again.
func (s *server) reload(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, err := Load(s.Dir)
	if err != nil {
		return err
	} else if err := h.writeAccounts(); err != nil {
		return err
	}
	s.stopDevices(h, h.Logins)
	var started []*child
	for login, account := range h.Logins {
		if s.devices[login].child == nil {
			s.devices[login] = hostedDevice{h.device(s.Program, login).start(s.Logger), account}
			started = append(started, s.devices[login].child)
		}
	}
	for _, device := range started {
		err = errors.Join(err, device.await(ctx))
	}
	return err
}

// stopDevices ends all but those whose accounts are among the kept ones, unchanged.
func (s *server) stopDevices(h *Host, kept map[string]samba.Account) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for login, device := range s.devices {
		if kept[login] != device.account {
			delete(s.devices, login)
			stopping.Go(func() {
				device.end()
				_ = errors.Join(os.Remove(h.mount(login)), os.Remove(filepath.Dir(h.mount(login)))) // Never with what is in it: that could be a live mount.
			})
		}
	}
}

// device mounts in a directory that only the login's group may enter, so the kernel keeps logins apart as well as Samba.
func (h *Host) device(program, login string) *child {
	gate := filepath.Dir(h.mount(login))
	return &child{
		name: "the device of " + login,
		command: func(ctx context.Context) (*exec.Cmd, error) {
			return exec.CommandContext(ctx, program, "device", "--state", h.State(login)),
				cmp.Or(os.MkdirAll(gate, 0o700), os.Chown(gate, 0, int(h.Logins[login].GID)), os.Chmod(gate, 0o750))
		},
		isReady: func(ctx context.Context) bool {
			_, err := device.CallStatus.Do(ctx, h.State(login), false, socket.Watcher{})
			return err == nil
		},
	}
}
