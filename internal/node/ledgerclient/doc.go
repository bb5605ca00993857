// Package ledgerclient reaches the base ledger through several endpoints, any of which may be dead,
// behind or lying.
//
// A height is believed only with a block header that the ledger's producer signed, so an endpoint can
// withhold blocks but cannot invent a head. Every endpoint is asked for its head periodically, which
// exposes the one that withholds. Submissions go to all endpoints, so one that drops them costs nothing.
// The Follower runs package delivery, which merges the stream with the shards and blocks of peers.
package ledgerclient
