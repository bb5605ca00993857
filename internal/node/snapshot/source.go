package snapshot

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

// Part is a kind of Resource.
type Part uint8

// The parts. The first two are JSON: an api.Snapshots and an api.Certificate.
const (
	partList Part = iota
	PartCertificate
	PartState
)

// A peer's stream carries one request frame and then the bare resource.
const (
	requestFormatVersion = 2
	requestBytesMax      = 16
)

// Resource is the list of snapshots, or a part of the snapshot at Height.
type Resource struct {
	Part   Part
	Height uint64
}

func (r Resource) encodeRequest() []byte {
	return codec.AppendUint([]byte{requestFormatVersion, byte(r.Part)}, r.Height)
}

func decodeRequest(encoded []byte) (Resource, error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("snapshot request", requestFormatVersion)
	resource := Resource{Part: Part(reader.ReadUint8()), Height: reader.ReadUint()}
	if resource.Part > PartState {
		reader.Failf("snapshot part %d is unknown", resource.Part)
	}
	return resource, reader.Finish()
}

func (r Resource) joinURL(nodeURL string) (string, error) {
	if r.Part == partList {
		return url.JoinPath(nodeURL, "v1/snapshots")
	}
	names := [...]string{PartCertificate: "certificate", PartState: "state"}
	return url.JoinPath(nodeURL, "v1/snapshots", strconv.FormatUint(r.Height, 10), names[r.Part])
}

// Source is a node that serves snapshots. It needs no trust.
type Source struct {
	name string
	// open starts a download, whose reads fail once ctx ends.
	open func(ctx context.Context, resource Resource) (io.ReadCloser, error)
}

// NewPeerSource returns the source behind an endpoint's ServeStream. A stream must close when its ctx ends.
func NewPeerSource(endpoint string, openStream func(ctx context.Context, endpoint string) (net.Conn, error)) Source {
	return Source{name: endpoint, open: func(ctx context.Context, resource Resource) (io.ReadCloser, error) {
		stream, err := openStream(ctx, endpoint)
		if err != nil {
			return nil, err
		}
		_, err = stream.Write(peer.AppendFrame(nil, resource.encodeRequest()))
		return stream, err
	}}
}

// NewHTTPSource returns the source behind a node's public API.
func NewHTTPSource(nodeURL string, client *http.Client) Source {
	return Source{name: httpclient.RedactURL(nodeURL), open: func(ctx context.Context, resource Resource) (io.ReadCloser, error) {
		target, err := resource.joinURL(nodeURL)
		if err != nil {
			return nil, httpclient.RedactError(err)
		}
		return httpclient.OpenURL(ctx, client, target)
	}}
}
