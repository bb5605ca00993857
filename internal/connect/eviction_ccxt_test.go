//go:build ccxt

package connect

import (
	"os"
	"regexp"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCCXTAdviceForAnEvictedBidWorksAsWritten(t *testing.T) {
	f := newProcessFixture(t, 2)
	manual := require.Value(os.ReadFile("../../docs/ccxt.md"))
	program := f.newProgram("eviction.js", f.address)
	program.Args = append(program.Args, string(regexp.MustCompile("(?s)## Evicted bids.*?```js\n(.*?)```").FindSubmatch(manual)[1]))
	var output []byte
	exited := make(chan error, 1)
	go func() {
		var err error
		output, err = program.Output()
		exited <- err
	}()
	f.StepUntil("the bid is open", func() bool { return f.countOpenOrders() == 1 || len(exited) > 0 })
	getWalletCoins := func() uint64 {
		return require.Value(f.Ledger.GetAccount(t.Context(), f.owner.Address())).Balances["COIN"]
	}
	earlierCoins := getWalletCoins()
	require.NoError(t, f.SetPrices(map[protocol.MarketID]uint64{0: 1}))
	f.StepUntil("the bot has seen the eviction", func() bool { return len(exited) > 0 })
	require.NoError(t, <-exited)
	require.Equal(t, "about 400 COIN return to the wallet\n", string(output))
	f.StepUntil("the wallet has the coins", func() bool { return getWalletCoins() > earlierCoins })
	require.Equal(t, 400_000, getWalletCoins()-earlierCoins)
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.Deposit(t.Context(), client.Funds{Amount: "400", Asset: "COIN"}, "")
	})
}
