package main

import (
	"context"
	"encoding/csv"
	"math/rand/v2"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const statementInterval = 3 * time.Second

// statementTrial is the statement of the blocks from StartMs up to but excluding EndMs. Both are Unix times.
type statementTrial struct {
	Account ledger.Address `json:"account"`
	StartMs uint64         `json:"start_ms"`
	EndMs   uint64         `json:"end_ms"`
	CSV     string         `json:"csv"`
}

func (r *recorder) runStatementTrials(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.seed, 0))
	for wait.Sleep(ctx, statementInterval) && !r.isDraining.Load() {
		r.recordStatement(ctx, random, selectOne(random, r.clients...))
	}
}

// recordStatement asks for a period that is at least 10 s old, whose blocks are therefore final unless the ledger has stopped.
func (r *recorder) recordStatement(ctx context.Context, random *rand.Rand, nodes *client.Client) {
	elapsed := time.Since(r.startTime)
	end := time.Now().Add(-10*time.Second - rand.N(elapsed/2)).Truncate(time.Millisecond)
	start, account := end.Add(-time.Second-rand.N(elapsed)).Truncate(time.Millisecond), r.selectAccount(random)
	if content, err := nodes.ExportStatement(ctx, account, start, end, nil); err == nil {
		r.writeEntry(entry{Statement: &statementTrial{account, uint64(start.UnixMilli()), uint64(end.UnixMilli()), string(content)}})
	}
}

// checkStatements requires the record's balances at both ends of the period, and in each block rows that sum to the record's changes.
func (c *checker) checkStatements(r *result) {
	const heightColumn, typeColumn, assetColumn, amountColumn, balanceColumn = 1, 2, 3, 4, 5
	countBlocksBefore := func(timeMs uint64) uint64 {
		return uint64(sort.Search(len(c.blocks), func(height int) bool { return c.blocks[height].TimestampMs >= timeMs }))
	}
	for _, trial := range c.statementTrials {
		firstHeight, endHeight := countBlocksBefore(trial.StartMs), countBlocksBefore(trial.EndMs)
		rows, err := csv.NewReader(strings.NewReader(trial.CSV)).ReadAll()
		if !r.require(err == nil && len(rows) > 2*len(c.Genesis.Assets) && len(rows[0]) > balanceColumn, "a statement of %s is no table: %v", trial.Account, err) ||
			firstHeight <= c.Genesis.Start.Height+1 { // The period may or may not have the allocations.
			continue
		}
		r.evidence["statements"]++
		r.evidence["rows"] += len(rows)
		for _, asset := range c.Genesis.Assets {
			expectedChanges, surpluses := c.balanceChanges[holding{trial.Account, asset.Symbol}], map[uint64]int64{}
			balance := sumChanges(expectedChanges, firstHeight-1)
			for _, row := range rows[1:] {
				if height, _ := strconv.ParseUint(row[heightColumn], 10, 64); row[assetColumn] == asset.Symbol {
					surpluses[height] += parseUnits(row[amountColumn])
					balance += parseUnits(row[amountColumn])
					r.require(!strings.HasSuffix(row[typeColumn], "_balance") || parseUnits(row[balanceColumn]) == balance, "the statement of %s has the %s row %q, expected a balance of %d units",
						trial.Account, row[typeColumn], row, balance)
				}
			}
			for _, change := range expectedChanges {
				if firstHeight <= change.height && change.height < endHeight {
					surpluses[change.height] -= change.amount
				}
			}
			for height, surplus := range surpluses {
				r.require(surplus == 0, "the statement of %s for blocks %d to %d has a surplus of %d units of %s in block %d",
					trial.Account, firstHeight, endHeight-1, surplus, asset.Symbol, height)
			}
		}
	}
}
