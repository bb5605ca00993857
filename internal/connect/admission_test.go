package connect

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// sendSigned takes URL-encoded parameters, and returns the id of the request.
func (s *testSocket) sendSigned(method, form string) string {
	values := require.Value(decodeForm(fmt.Sprintf("apiKey=key&recvWindow=%d&timestamp=%d&%s", receiveWindowMaxMs, getTimeMs(), form)))
	values["signature"] = testCredentials.computeSignature(buildObjectPayload(values))
	return s.sendMethod(method, values)
}

// stepUntilResponse returns the result or the error of a request.
func (s *testSocket) stepUntilResponse(requestID string) response {
	s.StepUntil("the socket has the response "+requestID, func() bool { return len(s.listMessages("id", requestID)) > 0 })
	reply := s.listMessages("id", requestID)[0].(object)
	if reply["error"] != nil {
		return response{body: reply["error"]}
	}
	return response{http.StatusOK, reply["result"]}
}

const askForm = "symbol=KALCOIN&side=SELL&quantity=1&price=5&timeInForce=GTC&newClientOrderId="

func TestCancelAllFailsTheOrdersThatWaitBeforeIt(t *testing.T) {
	runWithEachDirectory(t, 0, func(t *testing.T, f *fixture, restart func()) {
		f.placeLimitOrder("old", "SELL", "1", "5")
		restart()
		s := f.openSocket(apiSocketPath)
		earlierIDs := []string{
			s.sendSigned(methodPlace, askForm+"limit&type=LIMIT"),
			s.sendSigned(methodPlace, askForm+"stop&type=STOP_LOSS_LIMIT&stopPrice=1"),
			s.sendSigned(methodReplace, askForm+"new&type=LIMIT&cancelReplaceMode=STOP_ON_FAILURE&cancelOrigClientOrderId=old"),
		}
		duplicateID := s.sendSigned(methodPlace, askForm+"old&type=LIMIT")
		cancelID := s.sendSigned(methodCancelAll, "symbol=KALCOIN")
		s.callMethod("ping", object{})
		s.stepUntilResponse(cancelID)
		for _, requestID := range earlierIDs {
			require.Equal(t, "-2010 A later request cancelled the order before it was sent. (superseded)", s.stepUntilResponse(requestID).selectFields("code msg"))
		}
		require.Equal(t, "Duplicate order sent.", s.stepUntilResponse(duplicateID).selectFields("msg"))
		require.Equal(t, 0, f.countOpenOrders())
		require.Equal(t, "NEW", f.placeLimitOrder("limit", "SELL", "1", "5").selectFields("status"))
	})
}

func TestCancelLookupAndReplacementFindAnOrderThatWaits(t *testing.T) {
	runWithEachDirectory(t, 0, func(t *testing.T, f *fixture, restart func()) {
		const replacement = "&type=LIMIT&cancelReplaceMode=STOP_ON_FAILURE&cancelOrigClientOrderId="
		restart()
		s := f.openSocket(apiSocketPath)
		cancelledID := s.sendSigned(methodPlace, askForm+"cancelled&type=LIMIT")
		s.sendSigned(methodPlace, askForm+"stop&type=STOP_LOSS_LIMIT&stopPrice=1")
		s.sendSigned(methodPlace, askForm+"old&type=LIMIT")
		cancelID := s.sendSigned(methodCancel, "symbol=KALCOIN&origClientOrderId=cancelled")
		s.sendSigned(methodCancel, "symbol=KALCOIN&origClientOrderId=stop&orderId=1") // It names no order.
		lookupID := s.sendSigned("order.status", "symbol=KALCOIN&origClientOrderId=stop")
		replacementID := s.sendSigned(methodReplace, askForm+"new"+replacement+"old")
		circularID := s.sendSigned(methodReplace, askForm+"circular"+replacement+"circular")
		s.callMethod("ping", object{})
		require.Equal(t, "-2010", s.stepUntilResponse(cancelledID).selectFields("code"))
		require.Equal(t, "Unknown order sent.", s.stepUntilResponse(cancelID).selectFields("msg"))
		require.Equal(t, "NEW", s.stepUntilResponse(lookupID).selectFields("status"))
		require.Equal(t, "SUCCESS", s.stepUntilResponse(replacementID).selectFields("newOrderResult"))
		require.Equal(t, "Unknown order sent.", s.stepUntilResponse(circularID).selectFields("msg"))
		require.Equal(t, 2, f.countOpenOrders())
	})
}

func TestSocketIsReadWhileItsSubscriptionWaits(t *testing.T) {
	runWithEachDirectory(t, 0, func(t *testing.T, f *fixture, restart func()) {
		restart()
		s := f.openSocket(apiSocketPath)
		subscriptionID := s.sendSigned("userDataStream.subscribe.signature", "")
		s.sendSigned(methodPlace, askForm+"a&type=LIMIT")
		s.callMethod("ping", object{})
		require.Equal(t, 0, len(s.listMessages("id", subscriptionID)))
		requireError(t, http.StatusServiceUnavailable, codeTimeout, f.callWithTimeout("GET order?symbol=KALCOIN&origClientOrderId=a"))
		s.stepUntilEvents("executionReport", "c x", "a NEW")
	})
}
