package evmnet

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// grantBlocks is about a year.
	grantBlocks = 10_000_000
	// operationGas exceeds a sendOperation of the demo.
	operationGas = 60_000
)

// demo turns the simulated devnet's traffic into that of wallets. Each wallet deposits and withdraws with its own EVM
// transactions, and its Ed25519 trade key sends its orders through the relay of node 0.
type demo struct {
	*Network
	wallets []*wallet.Wallet
}

// EncodeOperation returns the payload of operation, whose payee must be a wallet.
func (n *Network) EncodeOperation(operation protocol.Operation) []byte {
	return protocol.Conditions{NamesWallet: n.Genesis.Parameters.GetRules().RequiresWalletRecipients}.EncodeOperation(operation)
}

// SendOperation has sender call the exchange.
func (n *Network) SendOperation(ctx context.Context, sender *wallet.Wallet, operation protocol.Operation) error {
	_, err := sender.SendCall(ctx, &n.Deployment.Custody, operationGas, contracts.Custody.EncodeCall("sendOperation", n.EncodeOperation(operation)))
	return err
}

// SendDeposit has sender transfer amount base units of coin to custody.
func (n *Network) SendDeposit(ctx context.Context, sender *wallet.Wallet, coin protocol.AssetID, amount uint64) error {
	listed := &n.Deployment.Coins[n.Deployment.FindCoin(n.Genesis.Assets[coin].Symbol)]
	_, err := sender.SendCall(ctx, &listed.Token, tokenCallGas, listed.EncodeTransfer(n.Deployment.Custody, amount))
	return err
}

// sendDemoTraffic sends one generated block of operations for each derived block until ctx ends.
func (n *Network) sendDemoTraffic(ctx context.Context) error {
	sender, err := client.NewSender(ctx, n.Derivers[0].Client, client.SenderOptions{})
	if err != nil {
		return err
	}
	defer sender.Close()
	d, height := demo{Network: n}, n.waitForBlockAbove(ctx, 0)
	for index := range n.Network.Traders {
		d.wallets = append(d.wallets, n.NewWallet(RoleTrader, index))
		// The generator does not know the orders of a previous run.
		err := errors.Join(n.SendOperation(ctx, d.wallets[index], protocol.CancelAll{Market: protocol.AllMarkets}),
			n.SendOperation(ctx, d.wallets[index], protocol.GrantTradeKey{Key: n.Network.Traders[index], ExpiryHeight: height + grantBlocks, FeeAllowance: math.MaxUint32}))
		if err != nil {
			return err
		}
	}
	for generator := n.NewDemoGenerator(height); ctx.Err() == nil; {
		requests, err := d.sendWalletLines(ctx, generator.GenerateBlock(height+1).Lines)
		if err != nil {
			return err
		}
		// The orders follow their block's deposits.
		height = n.waitForBlockAbove(ctx, height)
		if _, err := sender.Send(ctx, requests...); err != nil {
			return err
		}
	}
	return nil
}

// sendWalletLines sends the deposits and the withdrawals of lines, and returns the trade keys' requests.
func (d demo) sendWalletLines(ctx context.Context, lines []workload.Line) (requests []client.Request, err error) {
	for _, line := range lines {
		var delegated protocol.Operation
		switch line.Op {
		case workload.OpDeposit:
			err = d.SendDeposit(ctx, d.wallets[line.Trader], line.Asset, line.Amount*d.computeUnitFactor(line.Asset))
		case workload.OpWithdraw:
			sender := d.wallets[line.Trader]
			withdrawal := protocol.Withdraw{Asset: line.Asset, Amount: line.Amount * d.computeUnitFactor(line.Asset), To: ledger.Address(sender.Address)}
			err = d.SendOperation(ctx, sender, withdrawal)
		case workload.OpOrder:
			price := line.Price * d.computeUnitFactor(d.Genesis.Markets[line.Market].Coin)
			delegated = protocol.PlaceOrder{ID: line.ID, Market: line.Market, Side: line.Side, TimeInForce: line.TimeInForce, Price: price, Quantity: line.Quantity}
		case workload.OpCancel:
			delegated = protocol.CancelOrder{ID: line.ID}
		}
		if err != nil {
			return nil, err
		}
		if delegated != nil {
			operations := protocol.WrapOperations(protocol.Delegated{Account: ledger.Address(d.wallets[line.Trader].Address), Operation: delegated})
			requests = append(requests, client.Request{Key: d.Network.Network.TraderKey(line.Trader), Lane: protocol.LaneData, Operations: operations})
		}
	}
	return requests, nil
}

// waitForBlockAbove returns the height of node 0's deriver once it exceeds height or ctx has ended. It keeps polling a
// deriver that is down, which the user may restart.
func (n *Network) waitForBlockAbove(ctx context.Context, height uint64) uint64 {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = n.getBlockInterval() / 8 {
		if info, err := n.Derivers[0].GetInfo(ctx); err == nil && info.Head.Height > height {
			return info.Head.Height
		}
	}
	return height
}
