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
	// retainedURLsMax is twice the largest membership.
	retainedURLsMax = 10
)

// knownReplicas is the content of Discovery.Path.
type knownReplicas struct {
	ledgerapi.Replicas
	// RetainedURLs come from earlier lists, newest first, and last while a voter has no URL. A restore or a reset of the membership
	// makes replicas whose URLs were announced into ones of a first start.
	RetainedURLs []string `json:"retained_urls,omitempty"`
}

func (k knownReplicas) listAllURLs() []string { return append(k.ListURLs(), k.RetainedURLs...) }

// buildSuccessor returns listed with the URLs of k that it may still need.
func (k knownReplicas) buildSuccessor(listed ledgerapi.Replicas) knownReplicas {
	successor, urls := knownReplicas{Replicas: listed}, listed.ListURLs()
	if len(urls) == 0 || slices.ContainsFunc(listed.Replicas, func(replica ledgerapi.Replica) bool { return replica.URL == "" && !replica.IsLearner }) {
		retained := slices.DeleteFunc(k.listAllURLs(), func(url string) bool { return slices.Contains(urls, url) })
		successor.RetainedURLs = retained[:min(len(retained), retainedURLsMax)]
	}
	return successor
}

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

	known   knownReplicas
	clients map[string]*Client
}

// Load precedes Run. It ignores a file that is absent, damaged or from another ledger. It accepts a key that has retired since the list was saved.
func (d *Discovery) Load() {
	var saved knownReplicas
	if encoded, err := fileio.ReadText(d.Path); err == nil && json.Unmarshal(encoded, &saved) == nil &&
		!d.known.Version.IsAfter(saved.Version) && saved.Verify(d.ChainID, d.Producer.GetFirstKey()) == nil {
		d.setKnown(saved)
	}
}

// Run asks every known URL for the list until ctx ends.
func (d *Discovery) Run(ctx context.Context) {
	for isSaved := true; wait.Sleep(ctx, discoveryInterval); {
		for _, listed := range d.fetchLists(ctx) {
			isSaved = !d.adoptList(listed) && isSaved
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
	for _, url := range slices.Concat(d.URLs, d.known.listAllURLs()) {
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

func (d *Discovery) adoptList(listed ledgerapi.Replicas) (isAdopted bool) {
	// A retired key may have leaked and signed any version, so its list lasts only until the present key signs one.
	isKnownRetired := d.known.Version != (ledgerapi.ReplicasVersion{}) && d.known.Verify(d.ChainID, d.Producer) != nil
	hasNewerKey := listed.Handovers.Len() > d.known.Handovers.Len() && listed.Version == d.known.Version && len(listed.ListURLs()) > 0
	if (!listed.Version.IsAfter(d.known.Version) && !hasNewerKey && !isKnownRetired) || listed.Verify(d.ChainID, d.Producer) != nil {
		return false
	}
	d.setKnown(d.known.buildSuccessor(listed))
	return true
}

func (d *Discovery) setKnown(known knownReplicas) {
	urls := known.listAllURLs()
	isChanged := !slices.Equal(urls, d.known.listAllURLs())
	if d.known = known; isChanged {
		d.Logger.Info("the ledger has announced replicas", "urls", urls)
		d.HandleURLs(urls)
	}
}
