// Package content keeps the bytes of a device's files. It records what
// applications write, and returns no byte that it cannot vouch for.
//
//	Create, Edit ─▶ Draft ──Seal──▶ Version ──Apply──▶ store/BODY
//	                Download ─────▶         ◀──Open───
//
// A body is a plain file that never moves or changes its inode, so the caller
// can link it under the name that people use. A Draft is a file being written:
// a new body, or an overlay of changed pages. A Version is frozen: it reads the
// same for as long as it is usable, whatever happens to its body meanwhile. A
// new version can be read, edited and uploaded at once, with no fsync.
//
// # Durability
//
// Every draft, and every version made here, is in a journal outside the index
// until it is discarded or retired. Until then Open reports it after each
// restart, with the names that the caller gave it. So the order is:
//
//  1. Seal or Download.
//  2. Store.Sync, for many versions at once. They now survive a power cut.
//  3. Apply, once the index durably names the version. After a restart, apply
//     again what the index names; that is free if it was done.
//  4. Retire, once the servers hold it and it is applied or superseded.
//  5. Store.Remove a body once no file uses it.
//  6. Store.Tidy, in the background, makes all that durable and frees the space.
//
// # Locking
//
// Every method is safe for concurrent use. Those that take a context may wait
// for Config.Fetch; no others use the network.
package content
