package wire

import (
	"net"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// ZoneKey is what zones are compared by. Names that differ only in case, Unicode form or
// characters that do not show are one zone: two copies in one place must never count as apart.
func (s *Server) ZoneKey() string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || !unicode.IsGraphic(r) {
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFKC.String(s.GetZone()))
}

// SpellAZoneTwice reports whether some of the servers have one zone under different names.
func SpellAZoneTwice(servers []*Server) bool {
	spellings, zones := map[string]bool{}, map[string]bool{}
	for _, server := range servers {
		spellings[server.GetZone()], zones[server.ZoneKey()] = true, true
	}
	return len(spellings) > len(zones)
}

// Host is the machine in a server's address.
func (s *Server) Host() string {
	host, _, _ := net.SplitHostPort(s.GetAddress())
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

// IsTrial reports servers that share one loopback address, and so only stand in for machines.
func IsTrial(servers []*Server) bool {
	return !slices.ContainsFunc(servers, func(s *Server) bool {
		return s.Host() != servers[0].Host() || s.Host() != "localhost" && !net.ParseIP(s.Host()).IsLoopback()
	})
}
