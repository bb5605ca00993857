package replication

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/ledger"
)

// A fork's command repeats most of the commands before it, so it travels as a difference from those that the same connection has
// carried. The log always has the whole command. A follower that cannot rebuild it drops the append, and Raft sends that again, whole.

// differenceProtocol is framedProtocol whose payloads may be differences.
const differenceProtocol = "kaldera-raft-differences"

// DifferenceCodec converts a command to and from its difference from bases, which are the commands before it, oldest first.
// It is safe for concurrent use.
type DifferenceCodec interface {
	// EncodeDifference returns nil if that saves too little.
	EncodeDifference(command []byte, bases [][]byte) []byte
	DecodeDifference(difference []byte, bases [][]byte) (command []byte, _ error)
}

// carriedEntries holds the last consecutive entries of one term that a connection has carried, as many as a fork can replace.
type carriedEntries []*raftpb.Entry

// recordEntries forgets the earlier entries unless added continues them.
func (c *carriedEntries) recordEntries(added []*raftpb.Entry) {
	for _, entry := range added {
		if !c.precedes(entry) {
			*c = nil
		}
		*c = slices.Concat((*c)[max(0, len(*c)+1-ledger.FinalityDepth):], carriedEntries{entry})
	}
}

func (c carriedEntries) precedes(entry *raftpb.Entry) bool {
	return len(c) > 0 && c[len(c)-1].GetIndex()+1 == entry.GetIndex() && c[len(c)-1].GetTerm() == entry.GetTerm()
}

// listBases returns the bases of a difference for entries, or nil if they must travel whole.
func (c carriedEntries) listBases(entries []*raftpb.Entry) (bases [][]byte) {
	if len(c) < ledger.FinalityDepth || len(entries) != 1 || !c.precedes(entries[0]) {
		return nil
	}
	for _, base := range c {
		bases = append(bases, base.Data)
	}
	return bases
}

// encodeDifference returns a payload message with the difference of entry, and the hash of its command as Context, or nil.
func encodeDifference(codec DifferenceCodec, entry *raftpb.Entry, bases [][]byte) *raftpb.Message {
	difference := codec.EncodeDifference(entry.Data, bases)
	if difference == nil {
		return nil
	}
	hash := sha256.Sum256(entry.Data)
	return &raftpb.Message{Entries: []*raftpb.Entry{{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: difference}}, Context: hash[:]}
}

// rebuildEntries replaces a result of encodeDifference by its original. It changes no other payload.
func (c carriedEntries) rebuildEntries(codec DifferenceCodec, payload *raftpb.Message) error {
	if len(payload.Context) == 0 {
		return nil
	}
	bases := c.listBases(payload.Entries)
	if bases == nil || codec == nil {
		return errors.New("the connection has not carried the bases of a difference")
	}
	command, err := codec.DecodeDifference(payload.Entries[0].Data, bases)
	if err != nil {
		return err
	}
	if hash := sha256.Sum256(command); !bytes.Equal(hash[:], payload.Context) {
		return errors.New("a rebuilt command does not have the hash of the original")
	}
	payload.Entries[0].Data = command
	return nil
}
