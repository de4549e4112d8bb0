package entry

import "vouch/internal/wire"

// Subscription is a folder that the device follows.
type Subscription struct {
	Folder uint64
	Name   string
	Cursor *wire.Cursor // Nil until a snapshot has been taken.
}
