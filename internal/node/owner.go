package node

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
)

// fromOwner reports a request from this machine, by root or by the user that runs this server.
func fromOwner(r *http.Request) bool {
	const local, remote, user, inode = 1, 2, 7, 9 // Columns of the kernel's tables of sockets.
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || server == nil {
		return false
	}
	four, _ := os.ReadFile("/proc/self/net/tcp") // What cannot be read shows no owner.
	six, _ := os.ReadFile("/proc/self/net/tcp6")
	from, to := asListed(client), asListed(server.AddrPort())
	for line := range strings.Lines(string(four) + string(six)) {
		// A socket that has been closed has no inode, and is listed as root's.
		if f := strings.Fields(line); len(f) > inode && slices.Contains(from, f[local]) && slices.Contains(to, f[remote]) && f[inode] != "0" {
			return f[user] == "0" || f[user] == strconv.Itoa(os.Geteuid())
		}
	}
	return false
}

// asListed spells an address as each of those tables may.
func asListed(address netip.AddrPort) (spellings []string) {
	for _, ip := range []netip.Addr{address.Addr().Unmap(), netip.AddrFrom16(address.Addr().As16())} {
		var text []byte
		for word := range slices.Chunk(ip.AsSlice(), 4) {
			text = fmt.Appendf(text, "%08X", binary.NativeEndian.Uint32(word))
		}
		spellings = append(spellings, fmt.Sprintf("%s:%04X", text, address.Port()))
	}
	return spellings
}

func ownerOnly(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !fromOwner(r) {
			http.Error(w, "only the server's own user, or root, on its machine, may have that", http.StatusForbidden)
			return
		}
		handle(w, r)
	}
}
