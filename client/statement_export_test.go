package client

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const (
	earlierStatement = "time,height,type\nt0,0,opening_balance,COIN,,0\nt1,1,deposit,COIN,5,\nt2,1,closing_balance,COIN,,5\n"
	laterStatement   = "time,height,type\nt3,1,opening_balance,COIN,,5\nt4,2,deposit,COIN,1,\nt5,2,closing_balance,COIN,,6\n"
)

func TestStatementsJoinOnlyAtEqualBalances(t *testing.T) {
	require.Equal(t, "time,height,type\nt0,0,opening_balance,COIN,,0\nt1,1,deposit,COIN,5,\nt4,2,deposit,COIN,1,\nt5,2,closing_balance,COIN,,6\n",
		string(require.Value(appendStatement([]byte(earlierStatement), []byte(laterStatement)))))
	_, err := appendStatement([]byte(laterStatement), []byte(laterStatement))
	require.ErrorContains(t, err, "closing balances")
}

func FuzzAppendStatement(f *testing.F) {
	f.Add(earlierStatement, laterStatement)
	f.Fuzz(func(t *testing.T, earlier, later string) {
		joined, err := appendStatement([]byte(earlier), []byte(later))
		if rest := later[len(statementOpening.FindString(later)):]; err == nil && !bytes.HasSuffix(joined, []byte(rest)) {
			t.Errorf("the result %q lacks the later rows %q", joined, rest)
		}
	})
}
