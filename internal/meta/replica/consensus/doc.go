// Package consensus decides what one replica of one Raft group does next. It
// has no disk, network, clock or goroutine, so a simulation can drive it.
//
// It wraps etcd's Raft library in three things that the library leaves out:
// the restart gate (gate.go), which makes an old or empty disk harmless; a
// seeded election timer (election.go); and the steering of members and
// leadership toward the cluster map (steer.go).
//
// The caller's duties:
//
//  1. Call Flush after any other calls, and carry out its Effects.
//  2. Store each Write atomically and durably, in order, then call Written.
//  3. Run each Apply in order, storing its position atomically with its
//     changes, then call Applied. It need not be durable before a later Write is.
//  4. Messages may be lost, repeated or reordered, but none from a server's
//     earlier run may be delivered after one from a later run.
package consensus
