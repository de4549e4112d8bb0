package issues

import "vouch/internal/testbed/known"

var open = []issue{
	{"restarted-block-server-copies-garbage-back", "copies", known.Races},
}
