package httpserve

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// ipv6ClientPrefixBits is the size of the network that one IPv6 subscriber usually controls.
const ipv6ClientPrefixBits = 64

// GetClientKey returns the IPv4 address or IPv6 network of request's client.
func GetClientKey(request *http.Request, trustedProxies []netip.Prefix) string {
	if address := GetClientAddress(request, trustedProxies); address.IsValid() {
		return formatClientKey(address)
	}
	return request.RemoteAddr
}

// GetClientAddress returns the address of request's client, or the zero value if it has none. A client can forge
// X-Forwarded-For, so an entry counts only if one of trustedProxies appended it.
func GetClientAddress(request *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	peer, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		return netip.Addr{}
	}
	address := peer.Addr().Unmap()
	hops := strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(hops) {
		if !IsTrustedProxy(address, trustedProxies) {
			break
		}
		forwarded, err := netip.ParseAddr(strings.TrimSpace(hop))
		if err != nil {
			break
		}
		address = forwarded.Unmap()
	}
	return address
}

func formatClientKey(address netip.Addr) string {
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6ClientPrefixBits).Masked().String()
	}
	return address.String()
}

// IsTrustedProxy reports whether one of trustedProxies contains address.
func IsTrustedProxy(address netip.Addr, trustedProxies []netip.Prefix) bool {
	return slices.ContainsFunc(trustedProxies, func(proxy netip.Prefix) bool { return proxy.Contains(address) })
}
