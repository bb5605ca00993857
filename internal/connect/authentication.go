package connect

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Binance's bounds on the timestamp of a signed request.
const (
	receiveWindowDefaultMs = 5000
	receiveWindowMaxMs     = 60_000
	clockAheadMaxMs        = 1000
	// microsecondTimestampMin is the year 1973 in microseconds, and 5138 in milliseconds.
	microsecondTimestampMin = 1e14
)

// Credentials are what a bot signs its requests with.
type Credentials struct {
	APIKey string
	Secret string
}

func (c Credentials) computeSignature(payload string) string {
	digest := hmac.New(sha256.New, []byte(c.Secret))
	digest.Write([]byte(payload))
	return hex.EncodeToString(digest.Sum(nil))
}

// DeriveAPIKey returns an API key that only the holder of secret knows.
func DeriveAPIKey(secret string) string {
	return Credentials{Secret: secret}.computeSignature("kaldera/connect/api-key")[:32]
}

// getListenKey returns the name of the user data stream, which never expires.
func (c Credentials) getListenKey() string { return c.computeSignature("kaldera/connect/listen-key") }

func (c Credentials) checkAPIKey(apiKey string) error {
	if !hmac.Equal([]byte(apiKey), []byte(c.APIKey)) {
		return newError(codeBadAPIKey, "The API key is missing, or is not the connector's.").withStatus(http.StatusUnauthorized)
	}
	return nil
}

// checkSignature verifies the signature of payload, and that the timestamp in values is recent at now.
func (c Credentials) checkSignature(payload string, values parameters, now time.Time) error {
	if !hmac.Equal([]byte(strings.ToLower(values["signature"])), []byte(c.computeSignature(payload))) {
		return newError(codeInvalidSignature, "Signature for this request is not valid.")
	}
	timestamp, err := strconv.ParseInt(values["timestamp"], 10, 64)
	if err != nil || timestamp < 0 {
		return newMissingError("timestamp")
	} else if timestamp >= microsecondTimestampMin {
		timestamp /= 1000
	}
	windowMs := float64(receiveWindowDefaultMs)
	if text := values["recvWindow"]; text != "" {
		windowMs, err = strconv.ParseFloat(text, 64)
	}
	if isValid := err == nil && 0 <= windowMs && windowMs <= receiveWindowMaxMs; !isValid {
		return newError(codeBadParameter, "Parameter 'recvWindow' is %.40q, expected 0 to %d.", values["recvWindow"], receiveWindowMaxMs)
	}
	if ageMs := now.UnixMilli() - timestamp; ageMs <= -clockAheadMaxMs || float64(ageMs) > windowMs {
		return newError(codeInvalidTimestamp, "Timestamp for this request is outside of the recvWindow.")
	}
	return nil
}

// buildFormPayload returns what the signature of a REST request covers: its query and then its body, without the signature.
func buildFormPayload(query, body string) string {
	removeSignature := func(text string) string {
		pairs := slices.DeleteFunc(strings.Split(text, "&"), func(pair string) bool { return strings.HasPrefix(pair, "signature=") })
		return strings.Join(pairs, "&")
	}
	return removeSignature(query) + removeSignature(body)
}

// buildObjectPayload returns what the signature of a WebSocket request covers: its other parameters, sorted and not escaped.
func buildObjectPayload(values parameters) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name != "signature" {
			pairs = append(pairs, name+"="+values[name])
		}
	}
	return strings.Join(pairs, "&")
}

// checkNotFromBrowser refuses whatever a web page can send. A browser adds Origin or Sec-Fetch-Site to every request, except to a
// simple one for a plain HTTP name. That can reach this machine through the page's own DNS, and so no name but localhost is accepted.
func checkNotFromBrowser(request *http.Request) error {
	host, _, err := net.SplitHostPort(request.Host)
	if err != nil {
		host = strings.Trim(request.Host, "[]")
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		return newError(codeUnauthorized, "The Host header is %.80q, expected an IP address or localhost.", request.Host).withStatus(http.StatusForbidden)
	}
	for _, name := range []string{"Origin", "Sec-Fetch-Site"} {
		if len(request.Header.Values(name)) > 0 {
			return newError(codeUnauthorized, "The request has the header %s, and the connector serves no browser.", name).withStatus(http.StatusForbidden)
		}
	}
	return nil
}
