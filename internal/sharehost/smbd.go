package sharehost

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"vouch/internal/sharehost/samba"
)

const (
	howToBuild = "build it with `samba/build FILE`, in the source or in /usr/lib/vouch, and name that file in $VOUCH_SMB_MODULE"

	configFile, accountsFile = "smb.conf", "passwd"
)

// PackagedModule returns where a program's package has Samba's module, wherever that was unpacked, or else the installed one's.
func PackagedModule(program string) string {
	const module = "lib/vouch/samba/vouch.so"
	own := filepath.Join(program, "../..", module)
	if _, err := os.Stat(own); err == nil {
		return own
	}
	return "/usr/" + module
}

// findSamba returns the path of an smbd that a module was built for.
func findSamba(ctx context.Context, module string) (string, error) {
	smbd, err := exec.LookPath("smbd")
	if err != nil {
		return "", fmt.Errorf("%w: install the packages samba and samba-vfs-modules", err)
	}
	version, err := exec.CommandContext(ctx, smbd, "--version").Output()
	if err != nil {
		return "", fmt.Errorf("%s --version: %w", smbd, err)
	}
	installed, _ := exec.CommandContext(ctx, "dpkg-query", "--show", "--showformat=${Version}", "samba").Output() // It may be only unpacked.
	code, err := os.ReadFile(module)
	if err == nil {
		err = samba.CheckModule(code, samba.Build{Version: strings.TrimSpace(strings.TrimPrefix(string(version), "Version")), Package: string(installed)})
	}
	if err != nil {
		return "", fmt.Errorf("cannot use the module %s: %w: %s", module, err, howToBuild)
	}
	return smbd, nil
}

func (h *Host) sambaFile(name string) string { return filepath.Join(h.runDir(), "samba", name) }

// writeAccounts takes effect at each client's next login.
func (h *Host) writeAccounts() error {
	accounts, passwords := []byte(samba.SystemAccounts), []byte{}
	for _, login := range slices.Sorted(maps.Keys(h.Logins)) {
		account, password := h.Logins[login].Lines(login)
		accounts, passwords = append(accounts, account...), append(passwords, password...)
	}
	return errors.Join(
		renameio.WriteFile(h.sambaFile(accountsFile), accounts, 0o644, renameio.IgnoreUmask()),
		renameio.WriteFile(h.sambaFile(samba.PasswordsFile), passwords, 0o600),
	)
}

// smbd checks the module at each start, since Samba may have been upgraded.
func (h *Host) smbd(module string, listen netip.AddrPort) *child {
	return &child{
		name: "smbd",
		command: func(ctx context.Context) (*exec.Cmd, error) {
			smbd, err := findSamba(ctx, module)
			cmd := exec.CommandContext(ctx, smbd, "--foreground", "--no-process-group", "--debug-stdout", "--configfile="+h.sambaFile(configFile))
			cmd.Env = append(os.Environ(), "LD_PRELOAD="+h.sambaFile(samba.ModuleFile), "VOUCH_SMB_ACCOUNTS="+h.sambaFile(accountsFile), "_NO_WINBINDD=1")
			return cmd, err
		},
		isReady: func(ctx context.Context) bool {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", Address(listen))
			return err == nil && conn.Close() == nil
		},
		afterwards: func(group int) {
			_ = syscall.Kill(-group, syscall.SIGKILL)
			h.endStragglers()
		},
	}
}

// endStragglers ends the processes that this host's Samba has left, such as the daemon that lists its shares.
// Each locks a file for as long as it runs.
func (h *Host) endStragglers() {
	paths, _ := filepath.Glob(h.sambaFile("locks/msg.lock/*"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			if lock := (syscall.Flock_t{Type: syscall.F_WRLCK}); syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Pid > 0 {
				_ = syscall.Kill(int(lock.Pid), syscall.SIGKILL)
			}
			_ = file.Close()
		}
	}
}

// ParseAddress reads IP:PORT, or :PORT for every address of the machine.
func ParseAddress(text string) (netip.AddrPort, error) {
	isEvery := strings.HasPrefix(text, ":")
	listen, err := netip.ParseAddrPort(text)
	if isEvery {
		listen, err = netip.ParseAddrPort("[::]" + text)
	}
	if err != nil || listen.Port() == 0 || listen.Addr().Zone() != "" {
		return listen, fmt.Errorf("%q is not an IP address and a port, such as 192.0.2.7:445, or :445 for every address", text)
	} else if listen.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.Addr{}, listen.Port()), nil
	}
	return listen, nil
}

// Address undoes ParseAddress.
func Address(listen netip.AddrPort) string {
	if !listen.IsValid() {
		return fmt.Sprint(":", listen.Port())
	}
	return listen.String()
}
