package spelling

import "strings"

// Samba itself exchanges the ASCII that Windows forbids for stand-ins, except in what it passes to and from the module.
const (
	forbidden    = "\x01\x02\x03\x04\x05\x06\a\b\t\n\v\f\r\x0e\x0f\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b\x1c\x1d\x1e\x1f" + `"*:<>?\|`
	firstStandIn = 0xF001
)

func isStandIn(r rune) bool { return firstStandIn <= r && r < firstStandIn+rune(len(forbidden)) }

// ToWire returns a shown name as it is sent to a client.
func ToWire(shown string) string {
	return strings.Map(func(r rune) rune {
		if i := strings.IndexRune(forbidden, r); i >= 0 {
			return firstStandIn + rune(i)
		}
		return r
	}, shown)
}

// FromWire is the reverse.
func FromWire(sent string) string {
	return strings.Map(func(r rune) rune {
		if isStandIn(r) {
			return rune(forbidden[r-firstStandIn])
		}
		return r
	}, sent)
}
