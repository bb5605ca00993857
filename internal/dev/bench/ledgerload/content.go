package ledgerload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Content is what a filler's transactions hold.
type Content string

// The kinds of Content.
const (
	// ContentRandom is incompressible data, which costs the most to deliver.
	ContentRandom Content = "random"
	// ContentOrders is asks of one lot, each at its own price far above the market. Each adds an order and a price
	// level, and once the book is full, each also makes the exchange find and close another.
	ContentOrders Content = "orders"
)

const (
	askPriceMin   = 1_000 * workload.Unit
	askPriceCount = 1 << 28
)

var marketCount = len(protocol.NewDefaultCatalog().Markets)

// Validate returns an error unless c is one of the constants.
func (c Content) Validate() error {
	if c != ContentRandom && c != ContentOrders {
		return fmt.Errorf("filler content is %.40q, expected %q or %q", string(c), ContentRandom, ContentOrders)
	}
	return nil
}

// buildOperations returns operations that count as about sizeBytes in a block. They depend only on the sender and
// the sequence number, so a resubmission has the same id.
func (c Content) buildOperations(empty *ledger.Transaction, sizeBytes int) (operations []ledger.Operation) {
	source := rand.NewChaCha8(empty.ComputeID(""))
	if c == ContentRandom {
		data := make([]byte, sizeBytes)
		_, _ = source.Read(data) // It never fails.
		for chunk := range slices.Chunk(data, ledger.DataBytesMax) {
			operations = append(operations, ledger.Operation{Data: chunk})
		}
		return operations
	}
	random := rand.New(source)
	for range sizeBytes / ledger.OperationBytesMin {
		operations = append(operations, protocol.WrapOperations(protocol.PlaceOrder{
			ID: random.Uint64(), Market: protocol.MarketID(random.IntN(marketCount)), Side: protocol.Sell,
			Price: askPriceMin + random.Uint64N(askPriceCount), Quantity: 1,
		})...)
	}
	return operations
}
