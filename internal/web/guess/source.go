package guess

import (
	"net/http"
	"net/netip"
	"strings"
)

// Source is who is guessing. One site has a whole IPv6 network.
func Source(remoteAddress string) string {
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network.String()
}

// BehindProxy gives each visitor of a proxy on this machine their own address, so that they do not share one limit.
// Only the last that is forwarded counts, since the visitor may have written the others.
func BehindProxy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer, _ := netip.ParseAddrPort(r.RemoteAddr)
		forwarded := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
		visitor, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:]))
		if err == nil && peer.Addr().IsLoopback() {
			r.RemoteAddr = netip.AddrPortFrom(visitor.WithZone(""), 0).String()
		}
		next.ServeHTTP(w, r)
	})
}
