package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// connectorSecret is the API key and the secret of the recorder's own connector, which listens on loopback.
	connectorSecret = "promisecheck-connector-secret-0123456789"
	// The connector is killed after 1 to 2 times connectorLifeBlocks.
	connectorLifeBlocks = 20
	connectorCallsMax   = 4
	// codeUnknownOutcome is Binance's code for a timeout. The recorder also uses it for a lost connection.
	codeUnknownOutcome = -1007
	duplicateMessage   = "Duplicate order sent."
)

// connectorOrder is one client order id, and the answer to each request with it. No other order of Owner has its Quantity.
type connectorOrder struct {
	Owner    ledger.Address    `json:"owner"`
	Quantity uint64            `json:"quantity"`
	Answers  []connectorAnswer `json:"answers"`
}

// connectorAnswer has a Code of 0 after a success.
type connectorAnswer struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"msg,omitempty"`
	OrderID uint64 `json:"orderId,omitempty"`
}

// runConnectorBot sells for trader index through `kaldera connect`, which it kills again and again.
func (r *recorder) runConnectorBot(ctx context.Context, index int) error {
	s, err := r.openSession(ctx, index, r.keys[index], client.TraderOptions{AllowStalledDeposits: true})
	if err != nil {
		return err
	}
	defer s.Close()
	botKey := r.deriveKey("bot", index)
	for _, operations := range [][]ledger.Operation{
		{{Transfer: &ledger.Transfer{To: r.genesis.Custody.Address, Coin: r.genesis.Assets[usdAsset].Symbol, Amount: 1}}},
		protocol.WrapOperations(protocol.Withdraw{Asset: usdAsset, Amount: 1, To: botKey.Address()}), // It creates the key's ledger account.
		protocol.WrapOperations(protocol.GrantTradeKey{Key: botKey.Address(), Deadline: protocol.NewDeadline(uint64(time.Now().UnixMilli()), uint64(time.Hour.Milliseconds()))}),
	} {
		lane := map[bool]uint8{true: protocol.LaneTransfer, false: protocol.LaneData}[operations[0].Transfer != nil]
		for sent := new(request); sent.Outcome == nil && ctx.Err() == nil; {
			sent = &request{Operations: operations}
			s.executeRequest(ctx, lane, sent)
		}
	}
	address, arguments, err := r.prepareConnector(botKey, s.address)
	if err != nil {
		return err
	}
	processCtx, stopProcess := context.WithCancel(ctx)
	var process, calls errgroup.Group
	process.Go(func() error { return r.superviseConnector(processCtx, arguments) })
	calls.SetLimit(connectorCallsMax)
	for quantity := uint64(1); wait.Sleep(ctx, r.blockInterval) && !r.isDraining.Load(); quantity++ {
		calls.Go(func() error {
			r.recordConnectorOrder(ctx, address, &connectorOrder{Owner: s.address, Quantity: quantity})
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	stopProcess()
	return process.Wait()
}

func (r *recorder) prepareConnector(botKey *ledger.PrivateKey, account ledger.Address) (address string, arguments []string, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	defer listener.Close()
	flags, err := r.saveKeyFile(botKey)
	if err != nil {
		return "", nil, err
	}
	address, secretPath := listener.Addr().String(), filepath.Join(r.keyDirectory, "api-secret")
	arguments = []string{"connect", "--account", account.String(), "--listen", address, "--api-key", connectorSecret, "--api-secret-file", secretPath, "--cancel-after", "0"}
	return address, append(arguments, flags...), os.WriteFile(secretPath, []byte(connectorSecret), 0o600)
}

// superviseConnector restarts the connector also if it exits by itself, as it does if no gateway answers at its start.
func (r *recorder) superviseConnector(ctx context.Context, arguments []string) error {
	for r.waitForPoll(ctx) {
		lifeCtx, cancel := context.WithTimeout(ctx, connectorLifeBlocks*r.blockInterval+rand.N(connectorLifeBlocks*r.blockInterval))
		command := exec.CommandContext(lifeCtx, r.kalderaPath, arguments...)
		command.Stderr = os.Stderr
		err := command.Run()
		if cancel(); command.Process == nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// recordConnectorOrder repeats the request until two answers are definite, so that the second must be a duplicate after a success.
func (r *recorder) recordConnectorOrder(ctx context.Context, address string, order *connectorOrder) {
	price := r.genesis.FormatAmount(usdAsset, r.genesis.Markets[kalUSDMarket].InitialPrice*(95+rand.Uint64N(30))/100)
	for definiteCount := 0; definiteCount < 2 && wait.Sleep(ctx, r.blockInterval); {
		query := fmt.Sprintf("symbol=KALUSD&side=SELL&type=LIMIT&timeInForce=GTC&quantity=%s&price=%s&newClientOrderId=order-%d&timestamp=%d",
			r.genesis.FormatAmount(kalAsset, order.Quantity), price, order.Quantity, time.Now().UnixMilli())
		signature := hmac.New(sha256.New, []byte(connectorSecret))
		signature.Write([]byte(query))
		var answer connectorAnswer
		httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/api/v3/order?%s&signature=%x", address, query, signature.Sum(nil)), nil)
		if err == nil {
			httpRequest.Header.Set("X-MBX-APIKEY", connectorSecret)
			err = readAnswer(httpRequest, &answer)
		}
		if err != nil {
			answer = connectorAnswer{Code: codeUnknownOutcome}
		}
		if order.Answers = append(order.Answers, answer); answer.Code != codeUnknownOutcome {
			definiteCount++
		}
	}
	r.writeEntry(entry{Connector: order})
}

// checkConnector requires that a client order id is placed at most once, that a success names that order, and
// that an id whose every request has failed was not.
func (c *checker) checkConnector(r *result) {
	placedIDs := map[orderKey][]uint64{} // The key's id is a quantity.
	for _, state := range c.states {
		for _, order := range state.placed {
			key := orderKey{order.owner, uint64(parseUnits(order.Quantity))}
			placedIDs[key] = append(placedIDs[key], order.ID)
		}
	}
	for _, order := range c.connectorOrders {
		ids, name, mayBePlaced := placedIDs[orderKey{order.Owner, order.Quantity}], "order-"+strconv.FormatUint(order.Quantity, 10), false
		r.require(len(ids) <= 1, "%s was placed %d times", name, len(ids))
		for index, answer := range order.Answers {
			switch {
			case answer.Code == 0:
				r.evidence["successes"]++
				r.require(slices.Contains(ids, answer.OrderID), "%s succeeded as order %d, but the placed ids are %d", name, answer.OrderID, ids)
			case answer.Message == duplicateMessage:
				r.evidence["duplicates"]++
				r.require(index > 0, "the first request for %s was called a duplicate", name)
			case answer.Code == codeUnknownOutcome:
				r.evidence["unknown_outcomes"]++
			default:
				r.evidence["failures"]++
				continue
			}
			mayBePlaced = true
		}
		r.require(mayBePlaced || len(ids) == 0, "%s was placed, although every request failed: %+v", name, order.Answers)
	}
}
