package issues

import "vouch/internal/testbed/known"

var open = []issue{
	{"copied-state-runs-twice-unnoticed", "both machines got one lock", known.Fails},
	{"purge-after-a-recover-that-lost-nothing-is-undone", "'purged': 'secret'", known.Races},
	{"marker-shows-before-a-database-being-read", "DONE shows, but the catalogue", known.Fails},
	{"restarted-block-server-copies-garbage-back", "back on the servers that had freed them", known.Races},
}
