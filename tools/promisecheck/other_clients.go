package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The values of request.Client, and of request.Ending.
const (
	clientCLI, clientTypeScript = "cli", "typescript"

	endingAccepted, endingRejected, endingFailed, endingUnconfirmed = "accepted", "rejected", "failed", "unconfirmed"
)

// The other clients trade in this market, and pay in its coin.
const (
	usdAsset, kalAsset = protocol.AssetID(1), protocol.AssetID(2)
	kalUSDMarket       = protocol.MarketID(1)
	// One call in otherTimeoutRatio has a timeout of at most three blocks.
	otherTimeoutRatio = 4
)

var settleHint = regexp.MustCompile("`kaldera (tx settle [^`]+)`")

// textCall is a call with decimal text as its arguments. Its JSON form is a request of web/e2e/case-driver.ts.
type textCall struct {
	Kind   string `json:"kind"`
	ID     string `json:"id,omitempty"`
	Side   string `json:"side,omitempty"`
	Amount string `json:"amount,omitempty"`
	Price  string `json:"price,omitempty"`
}

// callEnding is what a client has reported. settle is set if it is unconfirmed.
type callEnding struct {
	Name          string      `json:"name"`
	Detail        string      `json:"detail"`
	TransactionID ledger.Hash `json:"transactionId"`
	settle        func() callEnding
}

// otherClient makes one call, which ends as unconfirmed after timeout unless that is 0.
type otherClient func(ctx context.Context, sent textCall, timeout time.Duration) callEnding

// runOtherClient makes the calls of trader index one at a time, and records each with the ending that its client has reported.
func (r *recorder) runOtherClient(ctx context.Context, index int, name string, sendCall otherClient) {
	source := r.newGenerator(index, 0)
	for r.waitForPoll(ctx) && !r.isDraining.Load() {
		operation, arguments := source.generateTextCall(r.keys[index].Address())
		sent := &request{Client: name, Sender: r.keys[index].Address(), Operations: []ledger.Operation{operation}, StartMs: r.getElapsedMs()}
		var timeout time.Duration
		if source.random.IntN(otherTimeoutRatio) == 0 {
			timeout = r.blockInterval/4 + rand.N(3*r.blockInterval)
		}
		ending := sendCall(ctx, arguments, timeout)
		for ending.Name == endingUnconfirmed && r.waitForPoll(ctx) {
			sent.WasSettled, sent.UnconfirmedError = true, cmp.Or(sent.UnconfirmedError, ending.Detail)
			ending = ending.settle()
		}
		sent.Ending, sent.Error, sent.EndMs = ending.Name, ending.Detail, r.getElapsedMs()
		if ending.Name == endingAccepted || ending.Name == endingRejected {
			sent.Outcome = r.waitForFinalLookup(ctx, r.clients[0], ending.TransactionID)
		}
		if sent.IsUnconfirmed = sent.Outcome == nil && ending.Name != endingFailed; sent.Outcome != nil && name == clientTypeScript {
			sent.Outcome.Operations = sent.Outcome.Operations[:min(1, len(sent.Outcome.Operations))] // Its nonce follows.
		}
		r.writeEntry(entry{Request: sent})
	}
}

// generateTextCall returns a deposit, a withdrawal, a limit order or a cancel, and the operation that it must become.
func (g *generator) generateTextCall(owner ledger.Address) (ledger.Operation, textCall) {
	amount := g.generateAmount(usdAsset, withdrawalAmountMax)
	payment := textCall{Amount: g.genesis.FormatAmount(usdAsset, amount)}
	switch g.random.IntN(5) {
	case 0:
		payment.Kind = "deposit"
		return ledger.Operation{Transfer: &ledger.Transfer{To: g.genesis.Custody.Address, Coin: g.genesis.Assets[usdAsset].Symbol, Amount: amount}}, payment
	case 1:
		payment.Kind = "withdraw"
		return protocol.WrapOperations(protocol.Withdraw{Asset: usdAsset, Amount: amount, To: owner})[0], payment
	case 2:
		id := 1 + g.random.Uint64N(g.lastOrderID+1)
		return protocol.WrapOperations(protocol.CancelOrder{ID: id})[0], textCall{Kind: "cancel", ID: fmt.Sprint(id)}
	}
	g.lastOrderID++
	order := protocol.PlaceOrder{
		ID: g.lastOrderID, Market: kalUSDMarket, Side: selectOne(g.random, protocol.Buy, protocol.Sell),
		Price: g.genesis.Markets[kalUSDMarket].InitialPrice * (95 + g.random.Uint64N(11)) / 100, Quantity: 1 + g.random.Uint64N(orderQuantityMax),
	}
	return protocol.WrapOperations(order)[0], textCall{
		Kind: "order", ID: fmt.Sprint(order.ID), Side: order.Side.String(),
		Amount: g.genesis.FormatAmount(kalAsset, order.Quantity), Price: g.genesis.FormatAmount(usdAsset, order.Price),
	}
}

// saveKeyFile returns the flags with which a kaldera command uses key and the gateways.
func (r *recorder) saveKeyFile(key *ledger.PrivateKey) ([]string, error) {
	path := filepath.Join(r.keyDirectory, key.Address().String()+".key")
	flags := []string{"--key", path, "--node", strings.Join(r.gatewayURLs, ","), "--network-id", r.genesis.DescribeNetwork().ComputeID().String()}
	return flags, keyfile.Save(path, key)
}

// newCLIClient runs one process for each call, and follows its hint after an unconfirmed one.
func (r *recorder) newCLIClient(flags []string) otherClient {
	return func(ctx context.Context, sent textCall, timeout time.Duration) callEnding {
		arguments := map[string][]string{
			"deposit": {"deposit", sent.Amount, "USD", "--allow-stalled"}, "withdraw": {"withdraw", sent.Amount, "USD"}, "cancel": {"cancel", sent.ID},
			"order": {"order", sent.Side, sent.Amount, "KAL/USD", "--price", sent.Price, "--id", sent.ID},
		}[sent.Kind]
		if timeout > 0 {
			arguments = append(arguments, "--timeout", timeout.String())
		}
		return r.runCommand(ctx, arguments, flags)
	}
}

func (r *recorder) runCommand(ctx context.Context, arguments, flags []string) callEnding {
	var printed struct {
		ID    ledger.Hash
		Error struct {
			Message, Code, Hint string
			TransactionID       ledger.Hash `json:"transaction_id"`
		}
	}
	output, exitErr := exec.CommandContext(ctx, r.kalderaPath, append(append(arguments, "--json"), flags...)...).Output()
	if err := json.Unmarshal(output, &printed); err != nil {
		return callEnding{Name: "unreadable", Detail: errors.Join(exitErr, err).Error()}
	}
	ending := callEnding{Name: endingFailed, Detail: printed.Error.Message, TransactionID: cmp.Or(printed.ID, printed.Error.TransactionID)}
	switch {
	case exitErr == nil:
		ending.Name = endingAccepted
	case printed.Error.Code == endingUnconfirmed:
		if hint := settleHint.FindStringSubmatch(printed.Error.Hint); hint != nil { // Otherwise this command is tx settle.
			arguments = strings.Fields(hint[1])
		}
		ending.Name, ending.settle = endingUnconfirmed, func() callEnding { return r.runCommand(ctx, arguments, flags) }
	case !ending.TransactionID.IsZero():
		ending.Name = endingRejected
	}
	return ending
}

// newTypeScriptClient keeps one client for the calls without a timeout. A timeout is an option of a client, so each gets its own.
func (r *recorder) newTypeScriptClient(key *ledger.PrivateKey) otherClient {
	seed, closePrevious := key.Seed(), func() {}
	return func(ctx context.Context, sent textCall, timeout time.Duration) callEnding {
		var post func(textCall) callEnding
		post = func(sent textCall) (ending callEnding) {
			body := map[string]any{
				"clientId": timeout.String(), "nodeUrl": strings.Join(r.gatewayURLs, ","), "networkId": r.genesis.DescribeNetwork().ComputeID(),
				"ownerSecret": seed[:], "signerSeed": seed[:], "request": sent,
			}
			if timeout > 0 {
				body["timeoutMs"] = timeout.Milliseconds()
			}
			if err := postJSON(ctx, r.typeScriptURL, body, &ending); err != nil {
				return callEnding{Name: "unreadable", Detail: err.Error()}
			}
			ending.settle = func() callEnding { return post(textCall{Kind: "settle"}) }
			return ending
		}
		closePrevious()
		if closePrevious = func() {}; timeout > 0 {
			closePrevious = func() { post(textCall{Kind: "close"}) }
		}
		return post(sent)
	}
}

func postJSON(ctx context.Context, url string, body, answer any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	return readAnswer(httpRequest, answer)
}

func readAnswer(httpRequest *http.Request, answer any) error {
	httpResponse, err := http.DefaultClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	return json.NewDecoder(httpResponse.Body).Decode(answer)
}

// checkOtherClients requires that the CLI and the TypeScript client have named each final outcome truly. checkRequests
// compares those outcomes with the ledger, and requires that no failed call has executed.
func (c *checker) checkOtherClients(r *result) {
	for _, sent := range c.requests {
		if sent.Client == "" {
			continue
		}
		if r.evidence[sent.Client+"_"+sent.Ending]++; sent.WasSettled {
			r.evidence[sent.Client+"_settled"]++
		}
		expected := endingFailed
		if sent.hasOutcomes() {
			expected = map[bool]string{true: endingRejected, false: endingAccepted}[sent.Outcome.Operations[0].Status == api.OperationRejected]
		}
		r.require(sent.Ending == expected, "%s reported its call at %d ms as %s, expected %s: %s", sent.Client, sent.StartMs, sent.Ending, expected, sent.Error)
	}
}
