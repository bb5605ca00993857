package stream

import "github.com/kaldera-market/kaldera/api"

const (
	// recordsPerPart records fit api.StreamUpdateBytesMax. The largest record is a payout whose memo needs escapes.
	recordsPerPart = 512
	// recordBytesMin is less than the encoding of any record.
	recordBytesMin = 100
	// An update with more than wholeRecordsMax records exceeds api.StreamUpdateBytesMax.
	wholeRecordsMax = api.StreamUpdateBytesMax / recordBytesMin
)

// encodeUpdate returns one message if update fits api.StreamUpdateBytesMax, and otherwise its parts. Only the last part
// has the cursor, so a client that loses its connection before that part resumes from the start of the update.
func encodeUpdate(update api.StreamMessage) [][]byte {
	if countRecords(&update) <= wholeRecordsMax {
		if whole := encodeMessage(update); len(whole) <= api.StreamUpdateBytesMax {
			return [][]byte{whole}
		}
	}
	var parts [][]byte
	for countRecords(&update) > recordsPerPart {
		parts = append(parts, encodeMessage(takePart(&update)))
	}
	return append(parts, encodeMessage(update))
}

func countRecords(update *api.StreamMessage) int {
	if events := update.Account; events != nil {
		return len(events.Orders) + len(events.Fills) + len(events.Deposits) + len(events.TokenTransfers) +
			len(events.Payouts) + len(events.Rejections)
	}
	return len(update.Trades)
}

// takePart moves the first recordsPerPart records of update to the result.
func takePart(update *api.StreamMessage) api.StreamMessage {
	part, capacity := *update, recordsPerPart
	part.Cursor, part.Continues, part.Trades = "", true, takeRecords(&update.Trades, &capacity)
	if events := update.Account; events != nil {
		part.Account = &api.AccountEvents{
			Orders:         takeRecords(&events.Orders, &capacity),
			Fills:          takeRecords(&events.Fills, &capacity),
			Deposits:       takeRecords(&events.Deposits, &capacity),
			TokenTransfers: takeRecords(&events.TokenTransfers, &capacity),
			Payouts:        takeRecords(&events.Payouts, &capacity),
			Rejections:     takeRecords(&events.Rejections, &capacity),
		}
	}
	return part
}

// takeRecords removes up to capacity records from the start of records, and subtracts their number from capacity.
func takeRecords[T any](records *[]T, capacity *int) []T {
	count := min(len(*records), *capacity)
	taken := (*records)[:count]
	*records, *capacity = (*records)[count:], *capacity-count
	return taken
}
