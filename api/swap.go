package api

import "fmt"

// SwapQuote is what a swap would do if the books stayed as they are.
type SwapQuote struct {
	AsOf
	From   string  `json:"from"`
	To     string  `json:"to"`
	Amount string  `json:"amount"`
	Reason *Reason `json:"reason,omitempty" doc:"Why no route can take the amount. The quote then has no legs."`
	// Legs is the route that receives the most.
	Legs     []SwapLeg `json:"legs"`
	Received string    `json:"received,omitempty" doc:"Of the asset to, net of fees."`

	ShortfallBasisPoints uint64 `json:"shortfall_basis_points" doc:"How much less the swap receives than at the reference prices without fees."`
	IsFarPrice           bool   `json:"is_far_price,omitempty" doc:"The shortfall exceeds the price band."`
}

// SwapLeg is the market order that a swap places in one market.
type SwapLeg struct {
	Market        string `json:"market"`
	Side          string `json:"side" enum:"buy,sell"`
	Spent         string `json:"spent"`
	SpentAsset    string `json:"spent_asset"`
	Remainder     string `json:"remainder" doc:"What whole lots leave of the spent asset. It stays in the balance."`
	Received      string `json:"received" doc:"Net of the fee."`
	ReceivedAsset string `json:"received_asset"`
	Fee           string `json:"fee" doc:"In the received asset."`
}

// SwapOutcome is what an applied swap changed in its account's balances. Its legs are market orders, with their fills.
type SwapOutcome struct {
	Markets        []string `json:"markets"`
	Spent          string   `json:"spent"`
	SpentAsset     string   `json:"spent_asset"`
	Received       string   `json:"received" doc:"Net of fees."`
	ReceivedAsset  string   `json:"received_asset"`
	Remainder      string   `json:"remainder,omitempty" doc:"What the second leg left of the middle asset. It stays in the balance."`
	RemainderAsset string   `json:"remainder_asset,omitempty"`
}

func summarizeSwap(swap *SwapOutcome) string {
	summary := fmt.Sprintf("%s %s was swapped for %s %s.", swap.Spent, swap.SpentAsset, swap.Received, swap.ReceivedAsset)
	if swap.Remainder != "" {
		summary += fmt.Sprintf(" A remainder of %s %s stays in the balance.", swap.Remainder, swap.RemainderAsset)
	}
	return summary
}
