# PUBLIC-1: one address's block streams filled nginx and stopped payouts

A model that tested the deployment files found it.

- **How it showed.** 3,060 idle streams took all of nginx's connections, and a withdrawal was unpaid after 20 blocks.
- **Cause.** `deploy/nginx.conf` inherited Debian's 768 connections for each worker, and limited no address.
- **Fix.** An address has at most 64 open requests for blocks, 768 to the ledger and 1,280 to the node. `deploy/nginx-main.conf` raises the total above the ledger's own, so that its eviction applies to many addresses.
- **Cost.** Clients that share an address share these limits, signers too. Operators must install both files.
- **Test.** `internal/dev/nginxtest`, `TestNginxLimitsTheOpenRequestsOfOneAddress`.
