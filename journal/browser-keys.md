# Keys in the browser

## Problem

The page must sign without sending a key anywhere. A key in a browser can be lost (site data is cleared, a passphrase is
forgotten, a second import overwrites the first, the trader opens another node's origin) or stolen (a copied browser
profile, an unattended tab, injected script).

## Where the key is stored

These options were compared by their properties. Only the last was built.

| Option | For | Against |
|---|---|---|
| Memory only; select the key file on each visit | Nothing in the browser | The unencrypted file must stay on the trading machine. |
| Non-extractable WebCrypto key in IndexedDB | Script cannot read it | Script can still sign a withdrawal with it. No passphrase protects a copied profile, and it cannot be exported for the CLI. |
| The key file encrypted under a passphrase, in `localStorage` | Portable, and useless without the passphrase | As strong as the passphrase and its derivation |

Each address has its own storage entry. With a single entry, or one list that two tabs rewrite, adding a key could
delete another. An unreadable entry is reported and kept.

## Backup before use

A page cannot tell whether a download was saved, and a checkbox proves nothing. Creating a key is therefore a download
followed by the ordinary import of that file. The page stores nothing and shows no address until it has read the file
back, so no account is funded without a backup that was readable once. The cost is one extra file selection.

## Passphrase derivation

The first version (commit 4373c53) used PBKDF2-HMAC-SHA-256 with 600,000 iterations, because WebCrypto has it. It needs
almost no memory, so guesses against a copied profile run in parallel cheaply. The second (bfd8d44) uses scrypt with
N = 2^17, r = 8 and p = 1, in JavaScript. Both encrypt with WebCrypto's AES-256-GCM.

Timed alternately with `npm run bench -- -t unlocking` in headless Chromium, from the click until the dialog closes,
on a shared 32-core machine with a load average near 40. Each cell is the median and range of 5 unlocks.

| | PBKDF2 | scrypt |
|---|---|---|
| Unlock, run 1 (ms) | 163 (132 to 178) | 808 (680 to 913) |
| Unlock, run 2 (ms) | 165 (156 to 174) | 764 (622 to 799) |
| Unlock, run 3 (ms) | 162 (141 to 187) | 722 (551 to 791) |
| One guess in native code (Node.js `crypto`, CPU ms, 3 runs) | 211, 179, 210 | 501, 488, 445 |
| Memory of one guess | Under 1 KiB | 128 MiB |
| Script size, gzipped | 104.4 kB | 107.5 kB |

scrypt was kept, but the CPU figures do not favour it: the user waits 4.7 times as long and a native attacker only 2.4
times, because the user runs JavaScript. The gain is the memory, which bounds the number of parallel guesses. No GPU
and no phone was measured. An unlock happens once for each page load or idle period, so 0.6 s more is acceptable.

## Retries need no key

A locked or reloaded page must still recover a transaction that a fork dropped. The page stores the signed bytes until
they are final and resubmits those. It never signs a request again, so every retry has the same sequence number.

The remaining way to pay twice is to tell the user "failed" wrongly. Two cases needed care:

- The first version treated any refusal of the first submission as conclusive. That was wrong: if a proxy or the browser
  repeats the request after the first copy is included, the answer is `sequence_consumed` for a transaction that did
  execute. Found by rereading, reproduced by a test, and fixed in 173aad7: that answer now leads to a lookup by id.
- A rejection in a block that is not final can become a success when a fork reorders the block. The client throws a
  rejection only once it is final, which delays the error by two blocks.

Each safeguard was removed in turn to check that the unit tests notice:

| Removed | Failing tests |
|---|---|
| Resubmission | 5 |
| Reserving the sequence numbers of dropped transactions | 2 |
| Waiting for finality before reporting an expiry or a conflict | 3 |
| Waiting for finality before reporting a rejection | 1 |

## What remains weak

- The node that serves the page controls its code. The content security policy stops injected markup, not the operator.
- The backup file is unencrypted, because it is the CLI's format, and browsers save it to the downloads directory.
- Locking drops the reference to the key. JavaScript cannot guarantee that the memory is erased.
- The signed bytes are stored after the first submission returns or times out. If the page is closed before that, the
  transaction executes at most once and shows in the account's history, but nothing resubmits it.
