package blockserver

import (
	"net/http"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// blockQuery holds the query parameters of the block routes.
type blockQuery struct {
	format string
	// hash, unless zero, selects a block of either branch of a split.
	hash ledger.Hash
	// afterHash, unless zero, names a block that the client of a stream holds with its ancestors.
	afterHash ledger.Hash
	// indexes, unless empty, selects shards in place of those that the client owns.
	indexes []int
}

func parseBlockQuery(request *http.Request) (blockQuery, error) {
	values := request.URL.Query()
	query := blockQuery{format: values.Get("format")}
	if query.format != "" && query.format != ledgerapi.FormatCompressed && query.format != ledgerapi.FormatShards {
		return query, httpapi.NewStatusError(http.StatusBadRequest, "format is %.40q, expected %q or %q",
			query.format, ledgerapi.FormatCompressed, ledgerapi.FormatShards)
	}
	for name, hash := range map[string]*ledger.Hash{"hash": &query.hash, "after": &query.afterHash} {
		if !values.Has(name) {
			continue
		}
		if err := ledger.DecodeHex(name, hash[:], []byte(values.Get(name))); err != nil {
			return query, httpapi.NewBadRequest(err)
		}
	}
	for _, text := range values["index"] {
		index, err := httpapi.ParseUintParameter("index", text, shard.CountMax)
		if err != nil || index >= shard.CountMax || slices.Contains(query.indexes, int(index)) {
			return query, httpapi.NewStatusError(http.StatusBadRequest, "index is %.40q, expected distinct values below %d", text, shard.CountMax)
		}
		query.indexes = append(query.indexes, int(index))
	}
	return query, nil
}

// listShardUpdates returns the shards of set that query selects, or else those of ownerKeys. If there are
// none, it returns the manifest alone.
func (q blockQuery) listShardUpdates(set *shard.Set, ownerKeys []ledger.PublicKey) (updates []shard.Update) {
	indexes := q.indexes
	if len(indexes) == 0 {
		indexes = set.Manifest.ListOwnedIndexes(ownerKeys...)
	}
	for _, index := range indexes {
		if index < set.Manifest.ShardCount {
			updates = append(updates, set.GetUpdate(index))
		}
	}
	if len(updates) == 0 {
		return []shard.Update{{Manifest: set.Manifest}}
	}
	return updates
}
