package devicecmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/front/mount"
	"vouch/internal/device/front/socket"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

const (
	checkTimeout = 3 * time.Second
	lowSpace     = 256 << 20
)

// finding is the result of one check. A warning alone does not stop syncing.
type finding struct {
	Check  string `json:"check"`
	Result string `json:"result"`
	Detail string `json:"detail"`
}

const (
	passed = "ok"
	warned = "warning"
	failed = "FAILED"
)

func found(check, result, format string, args ...any) finding {
	return finding{check, result, fmt.Sprintf(format, args...)}
}

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "doctor",
		Short:   "Explain why this device is not syncing",
		Long:    "Check, in order, everything that syncing needs, and say what to do about each fault.\nIt works while the device is stopped. The exit status is 1 if a check fails.",
		Example: "  vouch doctor",
		Args:    cobra.NoArgs,
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		findings := examine(cmd)
		row := func(f finding) []string { return []string{f.Check, f.Result, f.Detail} }
		if err := cliutil.PrintList(cmd.OutOrStdout(), *asJSON, findings, []string{"CHECK", "RESULT", "DETAIL"}, row); err != nil {
			return err
		}
		if i := slices.IndexFunc(findings, func(f finding) bool { return f.Result == failed }); i >= 0 {
			return fmt.Errorf("start with %s: %s", findings[i].Check, findings[i].Detail)
		}
		return nil
	}
	return cmd
}

func examine(cmd *cobra.Command) []finding {
	at, err := findDevice(cmd)
	var settings device.Settings
	if err == nil {
		settings, err = device.LoadSettings(at.state)
	}
	if err != nil {
		return []finding{found("settings", failed, "%v", err)}
	}
	findings := []finding{found("settings", passed, "read from %s", at.state)}
	credentials, err := identity.LoadCredentials(at.state)
	if err != nil {
		return append(findings, found("identity", failed, "%v: enrol again with a new token", err))
	}
	findings = append(findings, checkIdentity(credentials, time.Now()), checkSpace(at.state))
	if err := mount.Check(); err != nil {
		findings = append(findings, found("FUSE", failed, "%v", err))
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), checkTimeout)
	defer cancel()
	status, err := readStatus(ctx, at.state)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		findings = append(findings, found("device", failed, "it does not answer: is it stopped by a signal, or its disk hung?"))
	case err != nil:
		findings = append(findings, found("device", failed, "%v", err))
	default:
		findings = append(findings, found("device", passed, "running, and mounted on %s", status.Mount))
	}
	findings = append(findings, checkGateways(cmd.Context(), credentials, settings.Gateways, status.Connected)...)
	if err != nil {
		return findings
	}
	if findings = append(findings, checkConnection(status)); status.Connected {
		findings = append(findings, checkFolders(cmd.Context(), at.state, status))
	}
	if status.MissesExits {
		findings = append(findings, found("programs", warned, "the kernel does not tell this client how programs end, so a file that a quick pipeline shortens may be marked "+
			"though all went well. Before Linux 6.6 it tells only root. On a later one, run `sudo systemctl start vouch-exits.socket`, and restart the client"))
	}
	for _, problem := range status.Problems {
		findings = append(findings, found("files", warned, "%s: %s", problem.Path, problem.Message))
	}
	return findings
}

func checkIdentity(credentials *identity.Credentials, now time.Time) finding {
	name, issued := credentials.Peer().Name, credentials.Issued()
	if now.Before(issued.Add(-time.Hour)) {
		return found("identity", warned, "%s, but this machine's clock is earlier than its certificate of %s: set the date", name, formatTime(issued))
	}
	if now.After(credentials.Expiry()) {
		return found("identity", warned, "the certificate of %s expired on %s, by this machine's clock: ask an administrator for `vouch admin device add --keep %s`, and give its token to `vouch enrol`",
			name, formatTime(credentials.Expiry()), name)
	}
	return found("identity", passed, "%s, with a certificate of %s", name, formatTime(issued))
}

func checkSpace(state string) finding {
	const lowFiles = 1 << 15
	dir, err := disk.Open(state)
	if err != nil {
		return found("disk", failed, "%v", err)
	}
	defer dir.Close()
	switch space, err := dir.Space(); {
	case err != nil:
		return found("disk", failed, "%v", err)
	case space.Free < lowSpace:
		return found("disk", warned, "only %s free: make room, or run `vouch evict`", formatBytes(int64(space.Free)))
	case space.FreeFiles < min(lowFiles, space.Files/16):
		return found("disk", warned, "only %d inodes free: delete files, or run `vouch evict`", space.FreeFiles)
	default:
		return found("disk", passed, "%s free", formatBytes(int64(space.Free)))
	}
}

// checkGateways fails only if no gateway can be reached, since one is enough.
func checkGateways(ctx context.Context, credentials *identity.Credentials, addresses []string, connected bool) []finding {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	findings := make([]finding, len(addresses))
	var dials sync.WaitGroup
	for i, address := range addresses {
		dials.Go(func() {
			start := time.Now()
			conn, err := rpc.Dialer{Credentials: credentials, Proxied: true}.Dial(ctx, address, identity.Gateway, nil)
			if err != nil {
				findings[i] = found("gateway", warned, "%v", err)
				return
			}
			conn.Close()
			findings[i] = found("gateway", passed, "%s answered in %s", address, time.Since(start).Round(100*time.Microsecond))
		})
	}
	dials.Wait()
	if !connected && !slices.ContainsFunc(findings, func(f finding) bool { return f.Result == passed }) {
		findings = append(findings, found("network", failed, "no gateway can be reached: check the network, and `gateways` in %s", device.SettingsFile))
	}
	return findings
}

func checkConnection(status device.Status) finding {
	switch {
	case status.Paused:
		return found("connection", failed, "syncing is paused: run `vouch resume`")
	case status.Denied:
		return found("connection", failed, "the cluster refuses this device, so ask an administrator: %s", status.Offline)
	case !status.Connected:
		return found("connection", failed, "%s", connection(status))
	default:
		return found("connection", passed, "%s", connection(status))
	}
}

func checkFolders(ctx context.Context, state string, status device.Status) finding {
	if len(status.Folders) == 0 {
		return found("folders", failed, "%s is not a member of any folder: ask an administrator", status.Device)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	took, err := device.CallProbe.Do(ctx, state, false, socket.Watcher{})
	if err != nil {
		return found("folders", failed, "the gateway is up but the servers behind it do not answer, so tell an administrator: %v", err)
	}
	return found("folders", passed, "%s: the servers answered in %s; %s",
		strings.Join(status.Folders, ", "), took.Round(100*time.Microsecond), new(traffic).describe(status))
}
