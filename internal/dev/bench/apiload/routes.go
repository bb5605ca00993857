package apiload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// checker returns an error if body is not a consistent answer about subject.
type checker func(subject string, body []byte) error

type route struct {
	// path has "{}" where the subject goes.
	path    string
	subject subjectKind
	check   checker
}

var routes = map[string]route{
	"book":      {"/v1/markets/{}/book", subjectMarket, checkDecoded(checkBook)},
	"deep-book": {"/v1/markets/{}/book?depth=1000", subjectMarket, checkDecoded(checkBook)},
	"trades":    {"/v1/markets/{}/trades", subjectMarket, checkDescending(func(t api.Trade) uint64 { return t.ID })},
	"candles": {
		"/v1/markets/{}/candles",
		subjectMarket,
		checkDescending(func(c api.Candle) uint64 { return c.OpenTimeMs }),
	},
	"balances":      {"/v1/accounts/{}/balances", subjectAccount, checkDecoded(checkBalances)},
	"orders":        {"/v1/accounts/{}/orders", subjectAccount, checkEachItem(checkOrder)},
	"closed-orders": {"/v1/accounts/{}/orders?status=closed", subjectAccount, checkEachItem(checkOrder)},
	"fills":         {"/v1/accounts/{}/fills", subjectAccount, checkDescending(func(f api.Fill) uint64 { return f.ID })},
	"deposits": {
		"/v1/accounts/{}/deposits",
		subjectAccount,
		checkDescending(func(d api.Deposit) uint64 { return d.Height }),
	},
	"payouts": {
		"/v1/accounts/{}/payouts",
		subjectAccount,
		checkDescending(func(p api.Payout) uint64 { return p.Cause.Height }),
	},
	"rejections": {
		"/v1/accounts/{}/rejections",
		subjectAccount,
		checkDescending(func(r api.Rejection) uint64 { return r.Height }),
	},
	"order":  {"/v1/accounts/{}", subjectOrder, checkDecoded(checkOrderLookup)},
	"payout": {"/v1/payouts/{}", subjectPayout, checkSubject(func(l api.PayoutLookup) any { return l.Payout.ID })},
	"transaction": {
		"/v1/transactions/{}", subjectTransaction, checkSubject(func(l api.TransactionLookup) any { return l.ID }),
	},
	"block":  {"/v1/blocks/{}", subjectHeight, checkSubject(func(b api.Block) any { return b.Height })},
	"blocks": {"/v1/blocks", subjectNone, checkDescending(func(b api.Block) uint64 { return b.Height })},
	"attestations": {
		"/v1/attestations", subjectNone, checkDescending(func(a protocol.Attestation) uint64 { return ^a.Height }),
	},
	"limit":         {"/v1/limit", subjectNone, checkDecoded(checkLimit)},
	"limit-history": {"/v1/limit/history", subjectNone, checkDescending(func(s api.LimitSample) uint64 { return s.Height })},
	"status":        {"/v1/status", subjectNone, checkDecoded(checkAsOf)},
	"markets":       {"/v1/markets", subjectNone, checkDecoded(checkAsOf)},
	"tickers":       {"/v1/tickers", subjectNone, checkDecoded(checkAsOf)},
	"queue":         {"/v1/queue", subjectNone, checkDecoded(checkAsOf)},
	"signers":       {"/v1/signers", subjectNone, checkDecoded(checkAsOf)},
}

// ListRoutes returns the names that Config.Routes may hold.
func ListRoutes() []string { return slices.Sorted(maps.Keys(routes)) }

func checkDecoded[T any](check func(subject string, response T) error) checker {
	return func(subject string, body []byte) error {
		var response T
		if err := json.Unmarshal(body, &response); err != nil {
			return err
		}
		return check(subject, response)
	}
}

func checkEachItem[T any](check func(T) error) checker {
	return checkDecoded(func(_ string, page api.Page[T]) (err error) {
		for _, item := range page.Items {
			err = cmp.Or(err, check(item))
		}
		return cmp.Or(err, checkAsOf("", page.AsOf))
	})
}

func checkDescending[T any](getKey func(T) uint64) checker {
	return checkDecoded(func(_ string, page api.Page[T]) error {
		if !slices.IsSortedFunc(page.Items, func(a, b T) int { return cmp.Compare(getKey(b), getKey(a)) }) {
			return errors.New("items are out of order")
		}
		return checkAsOf("", page.AsOf)
	})
}

func checkSubject[T any](getSubject func(T) any) checker {
	return checkDecoded(func(subject string, response T) error {
		if actual := fmt.Sprint(getSubject(response)); actual != subject {
			return fmt.Errorf("response is about %s", actual)
		}
		return nil
	})
}

func checkAsOf(_ string, asOf api.AsOf) error {
	if asOf.BlockHash.IsZero() || asOf.FinalHeight > asOf.Height || asOf.Final != (asOf.FinalHeight == asOf.Height) {
		return fmt.Errorf("block %+v is inconsistent", asOf)
	}
	return nil
}

// parseUnits returns the base units of an amount, or -1 if text is not one.
func parseUnits(text string) int64 {
	units, err := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
	if err != nil {
		return -1
	}
	return units
}

func isSum(total, first, second string) bool {
	a, b := parseUnits(first), parseUnits(second)
	return a >= 0 && b >= 0 && a+b == parseUnits(total)
}

// checkBook requires prices to rise strictly from the worst bid to the worst ask.
func checkBook(market string, book api.Book) error {
	slices.Reverse(book.Bids)
	previousPrice := int64(0)
	for _, level := range append(book.Bids, book.Asks...) {
		price := parseUnits(level.Price())
		if price <= previousPrice || parseUnits(level.Quantity()) <= 0 {
			return fmt.Errorf("level %q is empty, out of order or crossed", level)
		}
		previousPrice = price
	}
	if strings.ReplaceAll(book.Market, "/", "-") != market {
		return fmt.Errorf("response is about %q", book.Market)
	}
	return checkAsOf("", book.AsOf)
}

func checkBalances(owner string, balances api.Balances) error {
	for _, balance := range balances.Balances {
		if !isSum(balance.Total, balance.Available, balance.Held) {
			return fmt.Errorf("balance %q does not add up", balance)
		}
	}
	if balances.Address.String() != owner {
		return fmt.Errorf("response is about %s", balances.Address)
	}
	return checkAsOf("", balances.AsOf)
}

func checkOrder(order api.Order) error {
	if !isSum(order.Quantity, order.Filled, order.Remaining) || (order.Status == api.OrderOpen) != (order.Closed == nil) ||
		(order.Status == api.OrderFilled && parseUnits(order.Remaining) != 0) {
		return fmt.Errorf("order %d has inconsistent quantities or status", order.ID)
	}
	return nil
}

func checkOrderLookup(path string, lookup api.OrderLookup) error {
	if !strings.HasSuffix(path, "/"+strconv.FormatUint(lookup.Order.ID, 10)) {
		return fmt.Errorf("response is about order %d", lookup.Order.ID)
	}
	return cmp.Or(checkOrder(lookup.Order), checkAsOf("", lookup.AsOf))
}

func checkLimit(_ string, limit api.Limit) error {
	if held := parseUnits(limit.HeldValue); held < 0 || held > parseUnits(limit.Limit) {
		return fmt.Errorf("held value %q is not within limit %q", limit.HeldValue, limit.Limit)
	}
	return checkAsOf("", limit.AsOf)
}
