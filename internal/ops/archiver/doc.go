// Package archiver writes and checks an archive. One task copies the ledger's final blocks into segments. Two others replay those
// segments, and save certified snapshots and the audit's states. Each resumes from the archive alone, so the process has no disk.
package archiver
