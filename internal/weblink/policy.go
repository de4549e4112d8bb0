package weblink

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"vouch/internal/config"
	"vouch/internal/wire"
)

const day = 24 * time.Hour

// What a new link may ask for in place of a time.
const (
	ForGood time.Duration = 0
	Usual   time.Duration = -1 // A week, or the folder's longest if that is less.
)

// UsualSharing is the policy of a folder that has been given none.
func UsualSharing(folder uint64) *wire.Sharing {
	return &wire.Sharing{Folder: folder, Least: wire.Permission_WRITE, LongestNs: int64(365 * day)}
}

// MayShare reports whether a member can have links.
func MayShare(policy *wire.Sharing, has wire.Permission) bool {
	return policy.Least != wire.Permission_NONE && has >= policy.Least
}

// Allowed returns as much of a time as a folder allows its links.
func Allowed(policy *wire.Sharing, asked time.Duration) time.Duration {
	if asked < 0 {
		asked = 7 * day
	}
	if longest := time.Duration(policy.LongestNs); longest != ForGood {
		return min(cmp.Or(asked, math.MaxInt64), longest)
	}
	return asked
}

// Check says why a member cannot make a link.
func Check(policy *wire.Sharing, has wire.Permission, link *wire.Link) error {
	switch asked := time.Duration(link.ValidNs); {
	case policy.Least == wire.Permission_NONE:
		return errors.New("an administrator has turned links off for this folder")
	case !MayShare(policy, has):
		return errors.New("only those who may change this folder can make links to it")
	case policy.NeedsPassword && len(link.PasswordSum) == 0:
		return errors.New("a link to this folder must have a password")
	case asked >= 0 && Allowed(policy, asked) != asked:
		return fmt.Errorf("a link to this folder lasts at most %s", Spell(time.Duration(policy.LongestNs)))
	}
	return nil
}

// ParseLife reads how long links last: a duration, or "never" to expire.
func ParseLife(text string) (time.Duration, error) {
	if text == "never" {
		return ForGood, nil
	} else if life, err := config.ParseDuration(text); err == nil && life > 0 {
		return life, nil
	}
	return 0, fmt.Errorf("%q is neither a duration such as 12h or 30d, nor never", text)
}

// Spell is the reverse.
func Spell(life time.Duration) string {
	switch {
	case life == ForGood:
		return "never"
	case life%day == 0:
		return fmt.Sprintf("%dd", life/day)
	case life%time.Hour == 0:
		return fmt.Sprintf("%dh", life/time.Hour)
	}
	return life.String()
}

// Describe puts a policy in words.
func Describe(policy *wire.Sharing) string {
	if policy.Least == wire.Permission_NONE {
		return "nobody makes links"
	}
	who, life, password := "writers", "any time", "with or without a password"
	if policy.Least == wire.Permission_READ {
		who = "all members"
	}
	if policy.LongestNs != 0 {
		life = "at most " + Spell(time.Duration(policy.LongestNs))
	}
	if policy.NeedsPassword {
		password = "with a password"
	}
	return fmt.Sprintf("%s make links, for %s, %s", who, life, password)
}
