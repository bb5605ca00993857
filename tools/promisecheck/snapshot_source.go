package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	noAlteration = "none"
	// snapshotHeightMin is the least number of blocks for which a node fetches a snapshot.
	snapshotHeightMin = 32
)

// snapshotSource serves one snapshot on the routes of a node's API.
type snapshotSource struct {
	checkpoint         protocol.Checkpoint
	certificate, state []byte
}

// snapshotAlterations starts with the control, which shows that a node does load from a snapshotSource.
var snapshotAlterations = []struct {
	name        string
	alterSource func(source, older *snapshotSource)
}{
	{noAlteration, func(_, _ *snapshotSource) {}},
	{"state_bit", func(source, _ *snapshotSource) { flipRandomBit(source.state) }},
	{"older_state", func(source, older *snapshotSource) { source.state = older.state }},
	{"older_certificate", func(source, older *snapshotSource) { source.certificate = older.certificate }},
	{"certificate_bit", func(source, _ *snapshotSource) { flipRandomBit(source.certificate) }},
	{"truncated_state", func(source, _ *snapshotSource) { source.state = source.state[:len(source.state)/2] }},
	{"false_height", func(source, older *snapshotSource) {
		older.checkpoint.Height = source.checkpoint.Height
		*source = *older
	}},
}

// fetchSnapshots returns the node's two newest snapshots, newest first, or nil if it does not serve both.
func fetchSnapshots(ctx context.Context, nodeURL string) (sources []*snapshotSource) {
	var list api.Snapshots
	if !fetchValue(ctx, nodeURL+"/v1/snapshots", &list) || len(list.Items) < 2 || list.Items[0].Height < snapshotHeightMin {
		return nil
	}
	for _, item := range list.Items[:2] {
		prefix := fmt.Sprintf("%s/v1/snapshots/%d/", nodeURL, item.Height)
		source := &snapshotSource{item.Checkpoint, fetchContent(ctx, prefix+"certificate"), fetchContent(ctx, prefix+"state")}
		if len(source.certificate) == 0 || len(source.state) == 0 {
			return nil
		}
		sources = append(sources, source)
	}
	return sources
}

// ServeHTTP ignores write errors, because the node may abandon a download.
func (s *snapshotSource) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	switch path.Base(httpRequest.URL.Path) {
	case "snapshots":
		_ = json.NewEncoder(writer).Encode(api.Snapshots{Items: []api.Snapshot{
			{Checkpoint: s.checkpoint, CertificateBytes: uint64(len(s.certificate)), StateBytes: uint64(len(s.state))},
		}})
	case "certificate":
		_, _ = writer.Write(s.certificate)
	case "state":
		_, _ = writer.Write(s.state)
	default:
		http.NotFound(writer, httpRequest)
	}
}
