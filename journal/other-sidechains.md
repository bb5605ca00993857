# Settlement compared with other sidechains

| System | Settlement | Rotation |
|---|---|---|
| Kaldera | Up to 500 transfers in every block, signed at the head; no leader; paid once by sequence number and anchor | In the payout sequence. Signatures in flight stay valid, nothing is signed again, and payouts do not pause. |
| [HoneyComb](https://github.com/disregardfiat/honeycomb) | One transaction about every 100 blocks, with signatures posted on the ledger; rebuilt when it expires | Daily, up to 40 signers, with no handover of a transaction in flight |
| [VSC](https://github.com/vsc-eco/go-vsc-node) | A leader collects signatures every 20 blocks; paying once depends on expiry | Hourly, 8 to 40 keys |
| [Capitalisk DEX](https://github.com/Capitalisk/capitalisk-dex) | One transaction for each payout, 25 every 15 seconds; a pending one is dropped after 24 hours | A move to a new wallet, which refunds every order |

Those systems run on real ledgers. Kaldera's ledger is simulated, and combines features of several real ones; see [the base ledger](../docs/ledger.md#real-ledgers).
