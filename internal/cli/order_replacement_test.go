package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
)

func TestReplacementCountsEarlierFillsTowardItsQuantity(t *testing.T) {
	s := startTraderSession(t)
	t.Setenv("OTHER_KEY", filepath.Join(t.TempDir(), "other.json"))
	require.NoError(t, keyfile.Save(os.Getenv("OTHER_KEY"), s.Network.Network.TraderKey(1)))
	s.requireOutput(0, "deposit 100 COIN", "credited")
	s.requireOutput(0, "order buy 5 KAL/COIN --price 4 --id 7", "is open")
	s.requireOutput(0, "order sell 2 KAL/COIN --price 4 --key $OTHER_KEY", "was filled")
	s.requireOutput(0, "order replace 7 --price 4.05", `buy 5.000 KAL/COIN at 4.050\) is open, with 2.000 filled`)
	s.requireOutput(1, "order replace 7 --quantity 2", "must exceed the 2.000")
	s.requireOutput(0, "order replace 7 --quantity 4", `buy 4.000 KAL/COIN at 4.050\) is open, with 2.000 filled`)
}
