package protocol

import (
	"sync/atomic"

	"github.com/kaldera-market/kaldera/codec"
)

// LatestCatalog holds the largest of the catalogs of one network that it has observed. An id has one meaning on every branch,
// so that one can name the records of any block. It is safe for concurrent use.
type LatestCatalog struct{ catalog atomic.Pointer[Catalog] }

// NewLatestCatalog starts with catalog.
func NewLatestCatalog(catalog *Catalog) *LatestCatalog {
	latest := new(LatestCatalog)
	latest.catalog.Store(catalog)
	return latest
}

// Get returns the catalog, which is immutable.
func (l *LatestCatalog) Get() *Catalog { return l.catalog.Load() }

// Observe adopts catalog, which may be nil, if it extends the present one.
func (l *LatestCatalog) Observe(catalog *Catalog) {
	for current := l.Get(); catalog != nil && catalog.CountEntries() > current.CountEntries() && catalog.Extends(current); current = l.Get() {
		l.catalog.CompareAndSwap(current, catalog)
	}
}

// ObserveClaim is Observe for a catalog that a node has sent. It takes only the listed entries, and only if they are valid.
func (l *LatestCatalog) ObserveClaim(claimed *Catalog) {
	if current := l.Get(); claimed.CountEntries() > current.CountEntries() {
		l.Observe(new(current.ReadListings(codec.NewReader(claimed.AppendListings(nil)))))
	}
}
