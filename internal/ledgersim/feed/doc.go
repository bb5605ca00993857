// Package feed publishes a stored chain to any number of subscribers, across forks and splits, and records when each
// block reached each stage.
package feed
