package files_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func (m *member) onNode(name string, do func(files.Node) error) {
	m.t.Helper()
	attr, err := m.Resolve("shared/" + name)
	require.NoError(m.t, err)
	defer m.Forget(attr.Node, 1)
	require.NoError(m.t, do(attr.Node))
}

func (m *member) setXattr(name, attribute, value string) {
	m.t.Helper()
	m.onNode(name, func(n files.Node) error { return m.SetXattr(n, attribute, []byte(value), 0) })
}

func (m *member) xattr(name, attribute string) string {
	m.t.Helper()
	var value []byte
	m.onNode(name, func(n files.Node) (err error) {
		value, err = m.GetXattr(n, attribute)
		return err
	})
	return string(value)
}

// What is sent is what the queue, the servers' log and every member must hold.
func TestAttributesCostInProportionToTheirSize(t *testing.T) {
	const changes = 400
	small, large := strings.Repeat("v", 100), strings.Repeat("v", 40<<10)
	many := func(i int) (string, string) { return fmt.Sprint("user.", i), small }
	one := func(i int) (string, string) { return "user.one", fmt.Sprint(large, i) }
	for name, c := range map[string]struct {
		change  func(i int) (attribute, value string)
		pause   time.Duration
		offline bool
	}{
		"many attributes":                    {many, 2 * time.Millisecond, false},
		"many changes to one":                {one, 2 * time.Millisecond, false},
		"many attributes, slowly, offline":   {many, time.Second, true},
		"one again and again, slow, offline": {one, time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("x", "x")
				a.write("y", "y")
				if a.wait(); c.offline {
					a.disconnect()
				}
				for i := range changes {
					attribute, value := c.change(i)
					a.setXattr("x", attribute, value)
					a.setXattr("y", attribute, value)
					time.Sleep(c.pause)
				}
				if c.offline {
					require.Equal(t, 2, a.Status().Pending)
				}
				a.connect()
				settle(a, b)
				attribute, value := c.change(changes - 1)
				require.Equal(t, []string{value, value}, []string{b.xattr("x", attribute), b.xattr("y", attribute)})
				require.Less(t, a.sent.Load(), int64(2*4*len(large)), "each file's attributes are about as large as that")
			})
		})
	}
}

func TestAChangeOfAttributesNeverOvertakesASaveOrAName(t *testing.T) {
	for between, change := range map[string]func(*member){
		"frame=pixels": func(m *member) { m.write("frame", "pixels") },
		"new=old":      func(m *member) { m.rename("old", "new") },
		"-old":         func(m *member) { m.remove("old") },
	} {
		for _, padding := range []string{"", strings.Repeat(".", 2000)} {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("old", "old")
				a.write("marker", "m")
				a.wait()
				a.disconnect()
				a.setXattr("marker", "user.state", "begun"+padding)
				change(a)
				a.setXattr("marker", "user.state", "done"+padding)
				a.connect()
				a.wait()
				require.Equal(t, []string{"marker=m", between, "marker=m"}, s.story()[2:])
				require.Equal(t, "begun"+padding, string(s.revisions()[2].Attributes.Xattrs[0].Value))
			})
		}
	}
}

// The servers would take it for a replay.
func TestAnOpThatMayHaveLeftIsNotAmended(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("x", "x")
		a.wait()
		a.disconnect()
		for _, restart := range []bool{false, true} {
			a.setXattr("x", "user.state", "sent")
			request, err := a.NextCommit(t.Context())
			require.NoError(t, err)
			s.commit(a.name, request)
			if a.FinishCommit(request, nil); restart {
				a.stop()
				a.start()
			}
			a.setXattr("x", "user.state", "later")
			a.connect()
			settle(a, b)
			require.Equal(t, "later", b.xattr("x", "user.state"))
			a.disconnect()
		}
	})
}

func TestASaveThatOutlastsAKillHasItsModeAndTime(t *testing.T) {
	mode, mtime := os.FileMode(0o700), time.Unix(1000, 0)
	for calls, isKilled := 1, true; isKilled; calls++ {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.wait()
			script := a.open("script", overwrite).write("exit")
			a.onNode("script", func(n files.Node) error {
				_, err := a.SetAttr(t.Context(), script.process, n, files.Change{Mode: &mode, Mtime: &mtime})
				return err
			})
			require.NoError(t, a.Flush(script.handle, files.Closer{Process: script.process}))
			a.crashed = true
			a.disk.KillAfter(calls)
			a.Release(script.handle)
			a.disk.KillAfter(0)
			isKilled = !a.disk.Running()
			a.kill()
			a.start()
			if attr, err := a.Resolve("shared/script"); err == nil && len(a.Held().Files) == 0 {
				require.Equal(t, mode, attr.Mode, "after %d calls", calls)
				require.Equal(t, mtime.Unix(), attr.Mtime.Unix())
			} else {
				require.True(t, isKilled)
			}
		})
	}
}
