package service

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func FuzzDecodeCommand(f *testing.F) {
	f.Add(encodeCommand(command{Branch: [][]byte{{1}, {2}}, CompetingBranch: [][]byte{{3}}, Fork: &ledgerapi.Fork{Depth: 1}}))
	f.Add(encodeCommand(command{Holds: []ledgerapi.Hold{{FirstHeight: 1, IsActive: true}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeCommand(input); err == nil {
			encoded := encodeCommand(decoded)
			require.Equal(t, encoded, encodeCommand(require.Value(decodeCommand(encoded))))
		}
	})
}
