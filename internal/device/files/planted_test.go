package files_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// plantings put a secret where the rules keep it. Those that begin under an ordinary name do so offline. between may restart the device.
var plantings = []func(a *member, name, text string, between func()){
	func(a *member, name, text string, between func()) {
		a.write(name+".key", text)
		between()
		a.rename(name+".key", name+".key.bak")
	},
	func(a *member, name, text string, between func()) {
		a.write("private/"+name, text)
		between()
		require.NoError(a.t, a.tryLink("private/"+name, name))
	},
	func(a *member, name, text string, between func()) {
		a.write(name+".key", text)
		between()
		editor := a.program()
		editor.replace(name+".key", editor.read(name+".key")+"more")
	},
	func(a *member, name, text string, between func()) {
		a.mkdir(name + ".key")
		a.write(name+".key/doc", text)
		between()
		a.rename(name+".key", name)
	},
	func(a *member, name, text string, between func()) {
		a.disconnect()
		a.write(name, text)
		between()
		a.write(name+"-sorted", text+"sorted")
		between()
		a.rename(name+"-sorted", name)
		between()
		a.rename(name, "private/"+name)
	},
	func(a *member, name, text string, between func()) {
		a.disconnect()
		a.mkdir(name)
		a.write(name+"/secret-name", text)
		between()
		a.write(name+"/secret-name.bak", text+"older")
		between()
		a.write(name+"/"+rulesName, "*-name\n")
	},
	func(a *member, name, text string, between func()) {
		a.disconnect()
		a.mkdir(name)
		a.mkdir(name + "/secret-name")
		a.write(name+"/secret-name/doc", text)
		between()
		a.rename(name, "private/"+name)
	},
}

func TestAPlantedSecretReachesNoServer(t *testing.T) {
	eachOfSeeds(t, 30, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := withSecrets(s)
		between := func() {
			time.Sleep([]time.Duration{0, 50 * time.Millisecond, 3 * time.Second}[random.IntN(3)])
			if end := []func(){a.stop, a.kill, nil, nil, nil}[random.IntN(5)]; end != nil {
				end()
				a.start()
			}
		}
		const rounds = 8
		for i := range rounds {
			way, text := random.IntN(len(plantings)), fmt.Sprint("secret ", i)
			if random.IntN(16) == 0 {
				text = strings.Repeat(text, 5*megabyte/len(text))
			}
			plantings[way](a, fmt.Sprint("way", way, "-", i), text, between)
			a.write(fmt.Sprint("work", i), "work")
			if between(); random.IntN(2) == 0 {
				a.connect()
			}
		}
		a.connect()
		time.Sleep(time.Minute)
		settle(a, b)
		for _, told := range s.story() {
			require.NotContains(t, told[:min(len(told), 100)], "secret")
		}
		s.mu.Lock()
		for _, block := range s.blocks {
			if strings.Contains(string(block), "secret ") {
				t.Errorf("a server has the block %.40q", block)
			}
		}
		s.mu.Unlock()
		for i := range rounds {
			require.Equal(t, "work", b.read(fmt.Sprint("work", i)))
		}
	})
}
