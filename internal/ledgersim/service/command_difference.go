package service

import (
	"errors"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// forkDifferences implements replication.DifferenceCodec. A difference is the command of a fork, in which each replacement is
// the kind and the payload of a ledgerapi.Frame.
type forkDifferences struct{}

// listOrphans returns the newest blocks of the commands bases, as many as a fork can replace.
func listOrphans(bases [][]byte) (orphans [][]byte) {
	for _, base := range bases {
		if decoded, err := decodeCommand(base); err == nil { // An entry need not be a command.
			orphans = append(orphans[:max(0, len(orphans)-max(0, len(decoded.Branch)-1))], decoded.Branch...)
		}
	}
	return orphans[max(0, len(orphans)-ledger.FinalityDepth):]
}

func (forkDifferences) EncodeDifference(encoded []byte, bases [][]byte) []byte {
	fork, err := decodeCommand(encoded)
	if err != nil || len(fork.Branch) < 2 {
		return nil
	}
	orphans, replacements := listOrphans(bases), fork.Branch[:len(fork.Branch)-1]
	orphans = orphans[max(0, len(orphans)-len(replacements)):]
	var encoding sync.WaitGroup
	for index, block := range replacements {
		encoding.Go(func() {
			frame := ledgerapi.EncodeDifferenceFrame(block, orphans...)
			if frame.Payload == nil {
				frame = ledgerapi.Frame{Kind: ledgerapi.FrameBlock, Payload: block}
			}
			replacements[index] = slices.Concat([]byte{byte(frame.Kind)}, frame.Payload)
		})
	}
	encoding.Wait()
	if !slices.ContainsFunc(replacements, func(frame []byte) bool { return frame[0] == byte(ledgerapi.FrameDifference) }) {
		return nil
	}
	return encodeCommand(fork)
}

func (forkDifferences) DecodeDifference(difference []byte, bases [][]byte) ([]byte, error) {
	fork, err := decodeCommand(difference)
	if err != nil {
		return nil, err
	}
	var decoder ledgerapi.StreamDecoder
	for _, orphan := range listOrphans(bases) {
		if _, err := decoder.DecodeBlock(ledgerapi.Frame{Kind: ledgerapi.FrameBlock, Payload: orphan}); err != nil {
			return nil, err
		}
	}
	for index, frame := range fork.Branch[:max(0, len(fork.Branch)-1)] {
		if len(frame) == 0 {
			return nil, errors.New("a replacement in a command's difference is empty")
		}
		update, err := decoder.DecodeBlock(ledgerapi.Frame{Kind: ledgerapi.FrameKind(frame[0]), Payload: frame[1:]})
		if err != nil {
			return nil, err
		}
		fork.Branch[index] = update.Encoded
	}
	return encodeCommand(fork), nil
}
