package demo

import (
	"encoding/json"
	"os"
	"path/filepath"

	"vouch/internal/disk"
)

// Layout tells scripts where everything in a running demo is. Paths are absolute.
type Layout struct {
	Admin    string   `json:"admin"`
	Servers  []Server `json:"servers"`
	Devices  []Device `json:"devices"`
	Vault    string   `json:"vault"`
	VaultKey string   `json:"vault_key"`
	Console  string   `json:"console,omitempty"`
	Web      string   `json:"web,omitempty"`
	// WebSignIn signs any browser in as User.
	WebSignIn string `json:"web_sign_in,omitempty"`
}

// Process is a child of the demo. Running Argv starts it again.
type Process struct {
	Name string   `json:"name"`
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`
}

// Server is a metadata server, a block server or a gateway.
type Server struct {
	Process
	Role    string `json:"role"`
	Address string `json:"address"`
	Dir     string `json:"dir"`
	Ready   string `json:"ready"`
}

// Device is an enrolled device.
type Device struct {
	Process
	State string `json:"state"`
	Mount string `json:"mount"`
	Site  string `json:"site"`
}

func layoutPath(dir string) string { return filepath.Join(dir, "layout.json") }

// ReadLayout reads the layout of the demo in dir, which exists once it is ready.
func ReadLayout(dir string) (layout Layout, err error) {
	text, err := os.ReadFile(layoutPath(dir))
	if err == nil {
		err = json.Unmarshal(text, &layout)
	}
	return layout, err
}

func (l Layout) write(dir string) error {
	text, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return disk.WritePrivateFile(layoutPath(dir), text)
}
