package blockserver

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
)

func TestSmallerPublicDownloadsDoNotEvictThoseOfSignersOrListedClients(t *testing.T) {
	const publicBytes = 1 << 20
	routes := NewRoutes(nil, nil, egress.NewScheduler(false))
	for index := range downloadBytesMax / publicBytes {
		routes.Downloads[egress.ClassPublic].Reserve(fmt.Sprint(index), publicBytes, func() {})
	}
	for _, class := range []egress.Class{egress.ClassSigner, egress.ClassListed} {
		routes.Downloads[class].Reserve("privileged", 4*publicBytes, func() { t.Errorf("a download of class %d was evicted", class) })
	}
}
