package derive

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/ledger"
)

// UnreadableMemo replaces a memo that must not run. It is no command, so the exchange refunds the deposit to its sender.
const UnreadableMemo = "unreadable"

var (
	ledgerAddressPattern = regexp.MustCompile(`(?i)kal1[0-9a-z]{38}`)
	evmAddressPattern    = regexp.MustCompile(`\b0x[0-9a-fA-F]{40}\b`)
)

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
	amount := min(coin.ConvertAmount(transfer.Amount), math.MaxUint64-b.tip.Balances[coinIndex])
	if amount == 0 || !b.isWallet(sender) || !reserveBudget(&b.depositCount, 1, depositCountMax) {
		return
	}
	b.tip.Balances[coinIndex] += amount
	b.lastDeposit = &deposit{transfer, coin.Token, &ledger.Transfer{To: b.custody, Coin: coin.Symbol, Amount: amount}}
	b.includeTransaction(b.newWalletTransaction(sender, ledger.Operation{Transfer: b.lastDeposit.derived}))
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
		last.derived.Memo = convertAddresses(string(event.Memo))
	}
}

// convertAddresses replaces each 0x address in memo by the ledger's text of the same bytes, which has the same length.
// It refuses the ledger's own form, because users know it only for Ed25519 keys, whose addresses no EVM key controls.
func convertAddresses(memo string) string {
	isReadable := !ledgerAddressPattern.MatchString(memo)
	memo = evmAddressPattern.ReplaceAllStringFunc(memo, func(text string) string {
		address := common.HexToAddress(text)
		// EIP-55: an address in mixed case carries a checksum.
		isReadable = isReadable && (text == strings.ToLower(text) || text == address.Hex())
		return ledger.Address(address).String()
	})
	if !isReadable {
		return UnreadableMemo
	}
	return memo
}
