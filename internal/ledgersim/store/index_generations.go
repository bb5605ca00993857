package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The key prefixes of an Index that expires.
const (
	prefixGenerations byte = iota + 0x20
	// prefixGeneration and a first height precede the keys of each generation but that of height 0, which has the layout of earlier releases.
	prefixGeneration
	// prefixSequence marks, within a generation, a sequence number that a lane used there. Its value is not empty for the first blocks.
	prefixSequence
)

const (
	// generationsMax bounds the reads of one lookup while nothing is pruned.
	generationsMax = 16
	// markedLanesMax bounds Index.markedLanes. Beyond it, lanes are marked again.
	markedLanesMax = 1 << 18
)

// generation holds the records from FirstHeight up to the next generation. Ids are random, so only a common prefix lets one
// deletion expire them without reading or rewriting anything.
type generation struct {
	FirstHeight uint64 `json:"first_height"`
	TimestampMs uint64 `json:"timestamp_ms"`
}

// buildPrefix returns the prefix of g's records of one kind.
func (g generation) buildPrefix(kind byte) []byte {
	if g.FirstHeight == 0 {
		return []byte{kind}
	}
	return append(buildKey(prefixGeneration, nil, g.FirstHeight), kind)
}

func (g generation) buildKey(kind byte, subject []byte, number uint64) []byte {
	prefix := g.buildPrefix(kind)
	return buildKey(prefix[0], append(prefix[1:], subject...), number)
}

func (g generation) buildSequenceKey(sender ledger.Address, lane uint8, sequence uint64) []byte {
	return g.buildKey(prefixSequence, append(sender[:], lane), sequence)
}

type laneID struct {
	sender ledger.Address
	lane   uint8
}

func (i *Index) loadGenerations() error {
	err := loadJSON(i.database, []byte{prefixGenerations}, &i.generations)
	if errors.Is(err, ErrNotFound) {
		i.generations, err = []generation{{}}, nil
	}
	return err
}

// Restart makes an empty index begin at firstHeight, because the earlier blocks are pruned.
func (i *Index) Restart(firstHeight uint64) error {
	header, err := i.chain.LoadHeader(firstHeight)
	if err != nil {
		return err
	}
	return i.replaceGenerations([]generation{{firstHeight, header.TimestampMs}})
}

// updateGenerations deletes the generations whose blocks are all pruned, starts one at header if that is due, and returns header's.
func (i *Index) updateGenerations(header *ledger.Header) (generation, error) {
	next, firstHeight := i.generations, min(i.chain.GetFirstHeight(), ledger.ComputeFinalHeight(header.Height))
	for len(next) > 1 && next[1].FirstHeight <= firstHeight {
		next = next[1:]
	}
	newest := next[len(next)-1]
	if i.GenerationMs > 0 && header.Height > newest.FirstHeight && header.TimestampMs >= newest.TimestampMs+i.GenerationMs && len(next) < generationsMax {
		next = append(slices.Clip(next), generation{header.Height, header.TimestampMs})
		clear(i.markedLanes)
	}
	if !slices.Equal(next, i.generations) {
		if err := i.replaceGenerations(next); err != nil {
			return generation{}, err
		}
	}
	for len(next) > 1 && next[len(next)-1].FirstHeight > header.Height {
		next = next[:len(next)-1]
	}
	return next[len(next)-1], nil
}

func (i *Index) replaceGenerations(next []generation) error {
	batch := i.database.NewBatch()
	defer batch.Close()
	err := putJSON(batch, []byte{prefixGenerations}, next)
	if oldest := i.generations[0]; oldest != next[0] {
		if oldest.FirstHeight == 0 {
			err = errors.Join(err, batch.DeleteRange([]byte{prefixTransaction}, []byte{prefixTransfer + 1}, nil))
		}
		err = errors.Join(err, batch.DeleteRange([]byte{prefixGeneration}, buildKey(prefixGeneration, nil, next[0].FirstHeight), nil))
	}
	if err != nil {
		return err
	}
	i.generationsMutex.Lock()
	defer i.generationsMutex.Unlock()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	i.generations = next
	_, err = i.database.AsyncFlush() // Only a deletion in a table frees the space.
	return err
}

// markSequence records the first sequence number of the transaction's lane in current. A fork can move the transactions of a
// generation's first blocks into the generation before it, so their marks count only while that one exists.
func (i *Index) markSequence(batch *pebble.Batch, current generation, height uint64, transaction *ledger.Transaction) error {
	lane := laneID{transaction.Sender, transaction.Lane}
	if current.FirstHeight == 0 || i.markedLanes[lane] {
		return nil
	}
	var value []byte
	if height < current.FirstHeight+ledger.FinalityDepth {
		value = []byte{1}
	} else if current == i.generations[len(i.generations)-1] {
		if len(i.markedLanes) == markedLanesMax {
			clear(i.markedLanes)
		}
		i.markedLanes[lane] = true
	}
	return batch.Set(current.buildSequenceKey(lane.sender, lane.lane, transaction.Sequence), value, nil)
}

// coversSequence reports whether the index has the transaction that used the sequence number, provided that one did.
// The caller holds generationsMutex.
func (i *Index) coversSequence(used ledgerapi.SequenceRef) (bool, error) {
	for generationIndex, searched := range i.generations {
		iterator, err := i.database.NewIter(&pebble.IterOptions{
			LowerBound: searched.buildSequenceKey(used.Sender, used.Lane, 0),
			UpperBound: append(searched.buildSequenceKey(used.Sender, used.Lane, used.Sequence), 0),
		})
		if err != nil {
			return false, err
		}
		isCovered := false
		for iterator.Last(); iterator.Valid() && !isCovered; iterator.Prev() {
			isCovered = generationIndex > 0 || len(iterator.Value()) == 0
		}
		if err := iterator.Close(); isCovered || err != nil {
			return isCovered, err
		}
	}
	return false, nil
}
