package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// unreadWriter blocks each write until done closes.
type unreadWriter struct {
	http.ResponseWriter
	done <-chan struct{}
}

func (w unreadWriter) Write([]byte) (int, error) {
	<-w.done
	return 0, http.ErrAbortHandler
}

func TestScrapesRunOneAtATimeAndDoNotWaitForReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		finish := make(chan struct{})
		handler := SerializeHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			startedCount.Add(1)
			<-finish
			WriteBytes(writer, []byte("metrics"), nil)
		}))
		for range 3 {
			go handler(unreadWriter{httptest.NewRecorder(), t.Context().Done()}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		}
		synctest.Wait()
		concurrentCount := startedCount.Load()
		close(finish)
		synctest.Wait()
		require.Equal(t, 1, concurrentCount)
		require.Equal(t, 3, startedCount.Load())
	})
}
