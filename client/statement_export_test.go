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
		if rest := later[len(statementOpening.FindString(later)):]; err == nil && !bytes.Contains(joined, []byte(rest)) {
			t.Errorf("the result %q lacks the later rows %q", joined, rest)
		}
	})
}

func TestStatementsJoinWithAnAbsentBalanceAsZero(t *testing.T) {
	const (
		header  = "time,height,type\n"
		opening = "t0,0,opening_balance,COIN,,1\nt0,0,opening_balance,SOLD,,2.0\n"
		// The memo imitates a closing row.
		sale     = "t1,1,fill,SOLD,-2.0,,\"'\nt2,1,closing_balance,GEM,,7\n\"\n"
		earlier  = header + opening + sale + "t2,1,closing_balance,COIN,,1\nt2,1,closing_balance,SOLD,,0.0\n"
		purchase = "t4,2,fill,GEM,3.0,\nt5,2,closing_balance,COIN,,1\nt5,2,closing_balance,GEM,,3.0\n"
	)
	joinWith := func(openingRows string) ([]byte, error) {
		return appendStatement([]byte(earlier), []byte(header+openingRows+purchase))
	}
	require.Equal(t, header+opening+"t0,0,opening_balance,GEM,,0.0\n"+sale+purchase+"t5,2,closing_balance,SOLD,,0.0\n",
		string(require.Value(joinWith("t3,1,opening_balance,COIN,,1\nt3,1,opening_balance,GEM,,0.0\n"))))
	for _, openingRows := range []string{"t3,1,opening_balance,COIN,,1\nt3,1,opening_balance,GEM,,7\n", "t3,1,opening_balance,GEM,,0.0\n"} {
		_, err := joinWith(openingRows)
		require.ErrorContains(t, err, "does not open with the closing balances")
	}
}
