package ledgerhttp

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// DiscoveryFileName is the usual name of Discovery.Path.
	DiscoveryFileName = "ledger-replicas.json"
	discoveryInterval = 2 * time.Second
)

// Discovery follows the replicas of a ledger to their new URLs. It believes only a list that the producer has signed.
type Discovery struct {
	ChainID  ledger.ChainID
	Producer ledger.Producer
	// URLs are the configured ones.
	URLs []string
	// Path is the file that keeps the newest list, for a start after all of URLs have gone. Without it, nothing is saved.
	Path   string
	Logger *slog.Logger
	// HandleURLs receives the URLs of each newer list, on the goroutine of Load or Run.
	HandleURLs func(urls []string)

	known   ledgerapi.Replicas
	clients map[string]*Client
}

// Load precedes Run. It ignores a file that is absent, damaged or from another ledger. It accepts a key that has retired since the list was saved.
func (d *Discovery) Load() {
	var saved ledgerapi.Replicas
	if encoded, err := fileio.ReadText(d.Path); err == nil && json.Unmarshal(encoded, &saved) == nil {
		d.adoptList(saved, d.Producer.GetFirstKey())
	}
}

// Run asks every known URL for the list until ctx ends.
func (d *Discovery) Run(ctx context.Context) {
	for isSaved := true; wait.Sleep(ctx, discoveryInterval); {
		for _, listed := range d.fetchLists(ctx) {
			isSaved = !d.adoptList(listed, d.Producer) && isSaved
		}
		if !isSaved && d.Path != "" {
			encoded, _ := json.Marshal(d.known) // No field can fail to encode.
			isSaved = fileio.Save(d.Path, encoded, 0o644) == nil
		}
	}
}

func (d *Discovery) fetchLists(ctx context.Context) []ledgerapi.Replicas {
	ctx, cancel := context.WithTimeout(ctx, discoveryInterval)
	defer cancel()
	previous := d.clients
	d.clients = map[string]*Client{}
	for _, url := range slices.Concat(d.URLs, d.known.ListURLs()) {
		if client := previous[url]; client != nil {
			d.clients[url] = client
		} else if client, err := NewClient(url); err == nil {
			d.clients[url] = client
		}
	}
	lists := make([]ledgerapi.Replicas, len(d.clients))
	var queries sync.WaitGroup
	for index, client := range slices.Collect(maps.Values(d.clients)) {
		queries.Go(func() { lists[index], _ = client.GetReplicas(ctx) }) // A failure leaves the version zero.
	}
	queries.Wait()
	return lists
}

func (d *Discovery) adoptList(listed ledgerapi.Replicas, producer ledger.Producer) (isAdopted bool) {
	// A retired key may have leaked and signed any version, so its list lasts only until the present key signs one.
	isKnownRetired := d.known.Version != (ledgerapi.ReplicasVersion{}) && d.known.Verify(d.ChainID, d.Producer) != nil
	hasNewerKey := listed.Handovers.Len() > d.known.Handovers.Len() && listed.Version == d.known.Version && len(listed.ListURLs()) > 0
	if (!listed.Version.IsAfter(d.known.Version) && !hasNewerKey && !isKnownRetired) || listed.Verify(d.ChainID, producer) != nil {
		return false
	}
	isChanged := !slices.Equal(listed.ListURLs(), d.known.ListURLs())
	if d.known = listed; isChanged {
		d.Logger.Info("the ledger has announced replicas", "urls", listed.ListURLs())
		d.HandleURLs(listed.ListURLs())
	}
	return true
}
