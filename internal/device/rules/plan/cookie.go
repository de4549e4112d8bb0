package plan

import "github.com/zeebo/xxh3"

// CookieOf returns the place of a name in a listing.
func CookieOf(name string) uint64 {
	return 1<<62 | xxh3.HashString(Fold(name))>>(2+ExactBits)<<ExactBits | xxh3.HashString(name)>>(64-ExactBits)
}

// ExactBits of a cookie come from the name itself, and the rest from its folded
// form. So names that would clash on other systems are neighbours in a listing.
const ExactBits = 24
