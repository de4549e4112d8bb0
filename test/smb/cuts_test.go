package smb_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// cutAfter runs a client whose connection carries so many bytes to the host, and then stalls until cut has returned.
// It reports whether the client had more to send.
func (h *host) cutAfter(bytes int64, commands string, cut func()) (wasCut bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(h.t, err)
	defer listener.Close()
	client := exec.Command("smbclient", "-s", h.config, "//127.0.0.1/vouch", "-p", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port), "-t", "180", "-U", "ana%"+password, "-c", commands)
	require.NoError(h.t, client.Start())
	defer func() { _ = client.Wait() }()
	near, err := listener.Accept()
	require.NoError(h.t, err)
	defer near.Close()
	far, err := net.Dial("tcp", h.address+":445")
	require.NoError(h.t, err)
	defer far.Close()
	go func() { _, _ = io.Copy(near, far) }()
	if _, err = io.CopyN(far, near, bytes); err == nil {
		cut()
	}
	return err == nil
}

// The files have no format and never shrink, so only the lost connection tells a torn one.
func TestNoCutConnectionSpreadsATornFile(t *testing.T) {
	t.Parallel()
	const size = 600_000
	whole := func(round int) string { return strings.Repeat(fmt.Sprintf("%07d\n", round), size/8) }
	h, random := start(t, "ana"), rand.New(rand.NewPCG(*seed, 2))
	h.do("ana", "put "+h.file(whole(0))+` shared\work`)
	count, resumed, isSettled := 0, 0, true
	for round := 1; count < *cutCount; round++ {
		source, name, cut := h.file(whole(round)), "work", func() {}
		commands := "put " + source + " work"
		switch random.IntN(4) {
		case 0:
			name = fmt.Sprint("new", round)
			commands = "put " + source + " " + name
		case 1:
			name, commands = "", fmt.Sprintf("put %s %d.tmp; rename work %[2]d-old.tmp; rename %[2]d.tmp work; rm %[2]d-old.tmp", source, round)
		}
		if random.IntN(5) == 0 {
			cut = func() { cuts[random.IntN(len(cuts))].do(h) }
		}
		bytes := random.Int64N(size)
		if random.IntN(3) == 0 { // The opens, closes and renames are all near the end.
			bytes = size + random.Int64N(9000)
		}
		if h.cutAfter(bytes, "iosize 65536; cd shared; "+commands, cut) {
			count++
		}
		h.awaitShare("ana")
		h.await("the files to close", func() bool { return h.status("ana").Open == 0 })
		switch mayResume := name != "" && (isSettled || name != "work"); random.IntN(3) {
		case 0:
			if mayResume {
				h.do("ana", "cd shared; reput "+source+" "+name)
				resumed++
			}
			isSettled = false
		case 1:
			h.do("ana", "cd shared; put "+source+" work")
			isSettled = true
		default:
			isSettled = false
		}
	}
	h.do("ana", "put "+h.file(whole(0))+` shared\work`)
	h.on("ana", "wait", "--timeout", "3m")
	h.colleague.Wait()
	require.True(t, h.colleague.Read("work") == whole(0))
	revisions := 0
	for _, name := range h.names() {
		for _, r := range h.history(name) {
			var round int
			content := h.colleague.Run("cat", h.colleague.Path(name), "--revision", r.Revision).OK()
			_, _ = fmt.Sscanf(content, "%d", &round)
			if revisions++; content != whole(round) {
				t.Errorf("%s has a revision of round %d with %d bytes, and the doubt %q", name, round, len(content), r.Doubt)
			}
		}
	}
	t.Logf("%d cuts, %d resumed, %d revisions, %d files held", count, resumed, revisions, h.status("ana").Held)
}
