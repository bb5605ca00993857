// Package book stores the resting orders of all markets in price-time priority. It knows nothing
// about balances or fees: package exchange decides what to insert, reduce and remove. A protocol.StopOrder has
// a slot, an id and a deadline like any other order, but no price level.
//
// The logical content is an array of slots, each empty or holding one Order. A new order takes the
// lowest empty slot, so the content alone determines every later allocation. Price levels, account
// lists and the other indexes are derived from the content, and are neither hashed nor stored.
package book
