package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
)

// A Raft term holds an epoch, a random number and a count of elections, from its highest bit to its lowest. The first two
// identify a Raft group. So a log of a later epoch is newer, and two groups that resume from one backup share no term.
// The terms of release 5461ec3 are at most a time in milliseconds, which is in epoch 0.
const (
	electionBits = 24
	groupBits    = 22
	epochMax     = 1<<(64-groupBits-electionBits) - 1
)

// GetEpoch returns the least epoch of the blocks that the leader of term produces.
func GetEpoch(term uint64) uint64 { return term >> (groupBits + electionBits) }

// CountElections returns the number of terms of the same group before term.
func CountElections(term uint64) uint64 { return term % (1 << electionBits) }

func getGroup(term uint64) uint64 { return term >> electionBits }

// drawFirstTerm returns the first term of a new group in epoch, which exceeds every term of group 0.
func drawFirstTerm(epoch uint64) (uint64, error) {
	if epoch > epochMax {
		return 0, fmt.Errorf("the next epoch is %d, and the maximum is %d", epoch, epochMax)
	}
	return (epoch<<groupBits | (1 + drawNonce()%(1<<groupBits-1))) << electionBits, nil
}

// drawNonce returns a random number other than 0.
func drawNonce() uint64 {
	var encoded [8]byte
	rand.Read(encoded[:])
	return max(1, binary.BigEndian.Uint64(encoded[:]))
}
