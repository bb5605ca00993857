# PUBLIC-8: one reader behind nginx kept blocks from the signers

A model that tested the deployment files found it.

- **How it showed.** An address requested a block of 3.75 MB on 120 connections, waited, and then read them all. Signers had no block for 12 to 16 s.
- **Cause.** nginx and its sockets stored 450 MB, and sent them outside the ledger's traffic classes.
- **Fix.** Responses are unbuffered, a socket's send buffer is fixed, and an address has at most 64 requests for blocks. The longest time without a block was 3.1 s in one run.
- **Cost.** A connection has at most 384 KiB in flight, which by calculation is about 20 Mbit/s at 150 ms. Each further address can still fill its 64 socket buffers; that was not run.
- **Test.** `internal/dev/nginxtest`, the two tests of PUBLIC-6. They do not cover the send buffer.
