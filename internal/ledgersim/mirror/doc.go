// Package mirror keeps a verified copy of the blocks of a ledger, serves them, and forwards every other request to an
// upstream replica or mirror. It holds no key.
package mirror
