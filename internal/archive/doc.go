// Package archive reads and writes a ledger's past as plain files. It knows nothing about the exchange.
//
//	archive.json                  the ledger's Description
//	genesis-state, attachment     what a restore needs besides the blocks
//	blocks/                       a Series of segments of final blocks
//	snapshots/GENESIS/            a Series of certified snapshots, see package snapshots
//	audits/GENESIS/VERSION/       a Series of audit states, see package audit
//
// A Store is untrusted, and so is every index in it. A reader checks each file against a header, a signature or a replay
// of its own, and reports a failure as a FileError. See journal/archive.md.
package archive
