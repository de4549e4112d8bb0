package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// inZones is well, with a server in the zone of each letter. A dash names none.
func inZones(metas, blocks string) Facts {
	f := well()
	zone := func(letter rune) string { return strings.Trim(string(letter), "-") }
	f.Map.Groups[0].Servers, f.Answers = []string{"m", "n", "o"}, f.Answers[:block]
	for i, letter := range metas {
		f.Map.Servers[i].Zone = zone(letter)
	}
	for i, letter := range blocks {
		server := &wire.Server{Name: fmt.Sprint("block", i), Role: "block", Zone: zone(letter)}
		f.Map.Servers = append(f.Map.Servers, server)
		f.Answers = append(f.Answers, Answer{Server: server, Block: &wire.BlockStatusReply{KnowsZones: true}})
	}
	return f
}

func TestSharedZonesAreTold(t *testing.T) {
	for name, c := range map[string]struct {
		metas, blocks      string
		change             func(blocks []Answer)
		problems, warnings []string
	}{
		"three zones":            {metas: "abc", blocks: "aabbcc"},
		"none is named":          {metas: "---", blocks: "----"},
		"metadata in two of 3":   {metas: "aab", blocks: "aabbcc", problems: []string{`m, n share zone "a", so its loss would stop groups 0 `}},
		"a cluster of two zones": {metas: "aab", blocks: "aabb", warnings: []string{`m, n share zone "a"`, "block servers: 2."}},
		"a machine with two names": {
			metas: "abc", blocks: "abc", warnings: []string{"block servers block0, block1 run on one machine"},
			change: func(blocks []Answer) {
				for i, a := range blocks {
					a.Server.Address, a.Block.Machine = a.Server.Zone+":1", uint64(1+i/2)
				}
			},
		},
		"a machine whose zones were named": {
			metas: "abc", blocks: "abc",
			change: func(blocks []Answer) {
				for i, a := range blocks {
					a.Server.Address, a.Block.Machine = fmt.Sprintf("host%d:1", i), 1
				}
			},
		},
		"copies in one zone": {
			metas: "abc", blocks: "aabc", problems: []string{"share one zone, until a server in another can take them: about 7"},
			change: func(blocks []Answer) { blocks[0].Block.OneZoneBlocks, blocks[1].Block.OneZoneBlocks = 3, 4 },
		},
		"one zone has room": {
			metas: "abc", blocks: "aabc", problems: []string{"block2", "block3", `only zone "a"`},
			change: func(blocks []Answer) { blocks[2].Block.Full, blocks[3].Block.Full = true, true },
		},
		"one zone takes a folder": {
			metas: "abc", blocks: "aabc", problems: []string{`"scratch" has had its share`},
			change: func(blocks []Answer) {
				blocks[2].Block.StoppedFolders, blocks[3].Block.StoppedFolders = []uint64{7}, []uint64{7}
			},
		},
		"repair has reached the reserves": {
			metas: "abc", blocks: "aabc", problems: []string{"about 9. Repair makes only second copies"},
			change: func(blocks []Answer) { blocks[0].Block.MissingCopies, blocks[0].Block.CopiesWithoutRoom = 9, 8 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := inZones(c.metas, c.blocks)
			if c.change != nil {
				c.change(f.Answers[block:])
			}
			report := Judge(f)
			says := func(messages, parts []string) {
				require.Len(t, messages, len(parts))
				for i, part := range parts {
					require.Contains(t, messages[i], part)
				}
			}
			says(report.Messages(), c.problems)
			says(report.Warnings, c.warnings)
		})
	}
}
