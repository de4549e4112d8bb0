package node

import (
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// fromOwner reports a request from this machine, by root or by the user that runs this server.
func fromOwner(r *http.Request) bool {
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	proc, procErr := procfs.NewDefaultFS()
	if err != nil || procErr != nil || server == nil {
		return false
	}
	four, _ := proc.NetTCP() // What cannot be read shows no owner.
	six, _ := proc.NetTCP6()
	for _, socket := range slices.Concat(four, six) {
		// A socket that has been closed has no inode, and is listed as root's.
		if socket.LocalPort == uint64(client.Port()) && socket.LocalAddr.Equal(client.Addr().AsSlice()) &&
			socket.RemPort == uint64(server.Port) && socket.RemAddr.Equal(server.IP) && socket.Inode != 0 {
			return socket.UID == 0 || socket.UID == uint64(os.Geteuid())
		}
	}
	return false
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
