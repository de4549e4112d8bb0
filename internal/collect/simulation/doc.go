// Package simulation holds only tests. They run the real stores, repair,
// collection and shard state machine under a seeded scheduler, which stands in
// for the network and the gateways, and decides every interleaving.
package simulation
