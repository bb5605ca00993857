package service

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestForkCommandIsRebuiltFromTheTwoCommandsBeforeIt(t *testing.T) {
	source, key := rand.NewChaCha8([32]byte{}), ledger.NewPrivateKey(ledger.Seed{1})
	random := rand.New(source)
	var chain []ledger.Block
	var commands [][]byte
	for _, depth := range []int{0, 0, 2, 2, 1, 0, 1, 2, 0} {
		head := ledger.Block{Header: ledger.Header{Height: uint64(len(chain)), IntervalMs: 250}, Transactions: make([]ledger.IncludedTransaction, 200)}
		for index := range head.Transactions {
			head.Transactions[index].Operations = []ledger.Operation{{Data: make([]byte, 100)}}
			require.Value(source.Read(head.Transactions[index].Operations[0].Data))
		}
		chain = append(chain, head)
		var extension command
		for _, block := range chain[len(chain)-1-depth:] {
			random.Shuffle(len(block.Transactions), reflect.Swapper(block.Transactions))
			extension.Branch = append(extension.Branch, block.Sign("difference", key))
		}
		if depth > 0 {
			extension.Fork = &ledgerapi.Fork{Depth: depth}
		}
		encoded, bases := encodeCommand(extension), commands[max(0, len(commands)-ledger.FinalityDepth):]
		difference := forkDifferences{}.EncodeDifference(encoded, bases)
		require.Equal(t, depth > 0, difference != nil)
		if commands = append(commands, encoded); depth > 0 {
			require.Equal(t, true, bytes.Equal(encoded, require.Value(forkDifferences{}.DecodeDifference(difference, bases))))
			require.Equal(t, true, len(difference) < len(extension.Branch[depth])*6/5)
			require.Equal(t, true, forkDifferences{}.EncodeDifference(encoded, [][]byte{nil, encodeCommand(command{})}) == nil)
			_, err := forkDifferences{}.DecodeDifference(difference, nil)
			require.ErrorContains(t, err, "a difference refers to a block")
		}
	}
}
