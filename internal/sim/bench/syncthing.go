package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"text/template"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/demo"
)

// syncthingConfig is a full mesh that talks to nothing but its listed peers.
// The watcher and puller delays are the lowest that Syncthing takes; fsync stays on.
var syncthingConfig = template.Must(template.New("").Parse(`<configuration version="51">
<folder id="shared" path="{{html .Self.Folder}}" type="sendreceive" fsWatcherEnabled="true" fsWatcherDelayS="0.01">
  <pullerDelayS>0</pullerDelayS> <caseSensitiveFS>true</caseSensitiveFS> <maxConcurrentWrites>16</maxConcurrentWrites>
  {{range .All}}<device id="{{.ID}}"></device>{{end}}
</folder>
{{range .All}}<device id="{{.ID}}" compression="metadata"><address>tcp://{{.Address}}</address></device>{{end}}
<gui enabled="false"></gui>
<options>
  <listenAddress>tcp://{{.Self.Listen}}</listenAddress> <reconnectionIntervalS>5</reconnectionIntervalS>
  <setLowPriority>false</setLowPriority> <startBrowser>false</startBrowser>
  <globalAnnounceEnabled>false</globalAnnounceEnabled> <localAnnounceEnabled>false</localAnnounceEnabled>
  <relaysEnabled>false</relaysEnabled> <natEnabled>false</natEnabled> <stunKeepaliveStartS>0</stunKeepaliveStartS>
  <urAccepted>-1</urAccepted> <crashReportingEnabled>false</crashReportingEnabled> <autoUpgradeIntervalH>0</autoUpgradeIntervalH>
</options>
</configuration>
`))

type syncthingDevice struct {
	ID, Home, Folder, Listen, Address string
}

// Syncthing runs version 2 of that program at its fastest settings.
func Syncthing(program string) Product {
	return Product{"syncthing", syncs, func(ctx context.Context, s *system, at Setting, count int) error {
		addresses, err := cluster.FreeAddresses(count)
		if err != nil {
			return err
		}
		devices := make([]syncthingDevice, count)
		for i, address := range addresses {
			home := filepath.Join(at.Dir, fmt.Sprint(i))
			devices[i] = syncthingDevice{Home: home, Folder: filepath.Join(home, "shared"), Listen: address, Address: address}
			if err := devices[i].generate(ctx, program); err != nil {
				return err
			}
			if at.RoundTrip > 0 {
				if devices[i].Address, err = s.delay(address, at.RoundTrip); err != nil {
					return err
				}
			}
		}
		for _, device := range devices {
			child, err := device.start(program, devices)
			if err != nil {
				return err
			}
			s.stops, s.folders, s.pids = append(s.stops, child.Stop), append(s.folders, device.Folder), append(s.pids, child.PID)
		}
		// Long enough for every pair to have tried again after a refused first dial.
		time.Sleep(6 * time.Second)
		return nil
	}}
}

func (d *syncthingDevice) generate(ctx context.Context, program string) error {
	if err := os.MkdirAll(filepath.Join(d.Folder, ".stfolder"), 0o700); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, program, "generate", "--home", d.Home, "--no-port-probing").CombinedOutput(); err != nil {
		return fmt.Errorf("syncthing generate: %w: %s", err, output)
	}
	id, err := exec.CommandContext(ctx, program, "device-id", "--home", d.Home).Output()
	d.ID = strings.TrimSpace(string(id))
	return err
}

func (d *syncthingDevice) start(program string, all []syncthingDevice) (*demo.Child, error) {
	var config strings.Builder
	if err := syncthingConfig.Execute(&config, map[string]any{"Self": d, "All": all}); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(d.Home, "config.xml"), []byte(config.String()), 0o600); err != nil {
		return nil, err
	}
	// An empty environment keeps the settings above in force. STMONITORED skips the supervisor process.
	return demo.Start(demo.Process{Name: "syncthing", Log: filepath.Join(d.Home, "log"), Argv: []string{
		"env", "-i", "HOME=" + d.Home, "STMONITORED=yes", program, "serve", "--home", d.Home, "--no-browser", "--no-restart", "--no-upgrade",
	}})
}
