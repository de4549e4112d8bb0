// Package tether keeps a mount's connection to the kernel from one client to the next.
//
// Bind mounts, working directories, open files and locks all belong to that connection, and it lasts for as long as
// any process has its descriptor. When a client ends, its guard becomes a keeper, which holds the descriptor. The next
// client takes it over if it can. Otherwise the keeper stays until the last file is closed, to tell when locks end.
//
// A connection has these files in the device's shared memory:
//
//	kept-ID      the keeper's socket, which it removes when the connection ends
//	ledger1-ID   what the kernel knows
//	lock-…       one for each lock on a whole file
//	bytes-…      one for each other lock, during a handover
package tether
