package derive

import (
	"math"
	"math/big"
	"slices"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/ledger"
)

// UnreadableMemo replaces a memo that must not run. It is no command, so the exchange refunds the deposit to its sender.
const UnreadableMemo = ledger.UnreadableEVMMemo

// deposit is a derived transfer and the log that it comes from.
type deposit struct {
	contracts.Transfer
	token   common.Address
	derived *ledger.Transfer
}

func decodeIncomingTransfer(deployed *deployment.Deployment, entry *types.Log) (coinIndex int, transfer contracts.Transfer, isIncoming bool) {
	coinIndex = slices.IndexFunc(deployed.Coins, func(coin deployment.Coin) bool { return coin.Token == entry.Address })
	if coinIndex < 0 {
		return 0, transfer, false
	}
	transfer, isTransfer := contracts.DecodeTransferLog(entry)
	return coinIndex, transfer, isTransfer && transfer.To == deployed.Custody
}

// applyDeposit keeps custody's balance within 64 bits, as a coin's supply does on the simulated ledger. The nodes' sums of
// refunds rely on that.
func (b *builder) applyDeposit(coinIndex int, transfer contracts.Transfer) {
	b.lastDeposit = nil
	coin, sender := &b.Coins[coinIndex], ledger.Address(transfer.From)
	if !b.isWallet(sender) {
		return
	}
	amount := min(coin.ConvertAmount(b.carryRemainder(sender, coinIndex, transfer.Amount)), math.MaxUint64-b.tip.Balances[coinIndex])
	if amount == 0 || !reserveBudget(&b.depositCount, 1, depositCountMax) {
		return
	}
	b.tip.Balances[coinIndex] += amount
	b.lastDeposit = &deposit{transfer, coin.Token, &ledger.Transfer{To: b.custody, Coin: coin.Symbol, Amount: amount}}
	b.includeTransaction(b.newWalletTransaction(sender, ledger.Operation{Transfer: b.lastDeposit.derived}))
}

// carryRemainder returns amount plus the remainder of sender's earlier deposits, and stores the new remainder. A deposit of whole base
// units converts as without it, so a client can derive its transaction from the log alone.
func (b *builder) carryRemainder(sender ledger.Address, coinIndex int, amount *big.Int) *big.Int {
	scale := new(big.Int).SetUint64(b.Coins[coinIndex].Scale)
	if !b.CarriesRemainders() || new(big.Int).Mod(amount, scale).Sign() == 0 {
		return amount
	}
	sum := new(big.Int).Add(amount, new(big.Int).SetUint64(b.tables.GetRemainder(sender, coinIndex)))
	b.tables.SetRemainder(sender, coinIndex, new(big.Int).Mod(sum, scale).Uint64())
	return sum
}

// applyMemo changes only a deposit that the memo's sender has made with the same call. A memo is a command of its
// deposit's sender, so on any other deposit it could withdraw a stranger's balance.
func (b *builder) applyMemo(event *contracts.MemoAttached) {
	last := b.lastDeposit
	b.lastDeposit = nil
	if last == nil || last.From != event.Sender || last.token != event.Token || last.Amount.Cmp(event.Amount) != 0 {
		return
	}
	// Without its memo, the deposit could be credited to another account than its sender has asked for.
	last.derived.Memo = UnreadableMemo
	if len(event.Memo) <= ledger.MemoBytesMax && utf8.Valid(event.Memo) && reserveBudget(&b.operationBytes, len(event.Memo), OperationBytesMax) {
		if converted, err := ledger.ConvertEVMMemo(string(event.Memo)); err == nil {
			last.derived.Memo = converted
		}
	}
}
