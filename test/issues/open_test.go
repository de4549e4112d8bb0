package issues

import "vouch/internal/testbed/known"

var open = []issue{
	{"marker-shows-before-a-database-being-read", "DONE shows, but the catalogue", known.Fails},
}
