package issues

import "vouch/internal/testbed/known"

var open = []issue{
	{"second-restore-leaves-a-folder-under-its-removed-name", "removed", known.Fails},
}
