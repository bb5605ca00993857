// Package connect serves one account through Binance's spot REST and WebSocket API, for bots that use CCXT.
//
// It only translates. Package account decides what is final and sends the orders. routes.go lists everything that is served, none of
// which moves funds. docs/ccxt.md lists the differences from Binance.
package connect
