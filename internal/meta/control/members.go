package control

import (
	"bytes"
	"hash/crc32"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// These bound the cost of reading a device's access.
const countedFolders, countedMembers = 256, 1000

// countMembers is what gateways need to deal a folder's members among its homes.
func countMembers(r kv.Reader, folder uint64, device string) *wire.MemberCount {
	name, members := []byte(device), membersKey(folder)
	count := &wire.MemberCount{Folder: folder, Position: crc32.ChecksumIEEE(name)}
	kv.Scan(r, members, members.End(), func(key, _ []byte) bool {
		if bytes.Equal(key[len(members):], name) {
			count.Position = count.Members
		}
		count.Members++
		return count.Members < countedMembers
	})
	return count
}
