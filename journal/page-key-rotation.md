# The page's key rotation

Until a final block has a rotation, either key may be the only valid one. The page kept the new key only in its dialog, so a reload left a dead key as the backup (PAGE-4 and 5).

| Option | Result |
|---|---|
| Overwrite the stored key before sending | A failed rotation would remove the only valid key. |
| Store the new key when the dialog shows it | An abandoned dialog would leave a notice, and a second secret, for good. |
| Store it at the confirmation, and install it when its submission is final | A pruned or repeated transaction never gives that signal. |
| Store it at the confirmation, and install it by the ledger's account | Chosen. |

The successor has its own storage entry, with its public key in the clear, so any tab can compare it with the ledger and install the ciphertext without a passphrase.
It is never replaced by another: a repetition sends the same key, so every file and phrase that was confirmed stays true, whichever attempt executes.

The ledger's account has no finality of its own. The page uses that of the last transaction that it sent. If the ledger does not know that one, it waits until the height at which it first saw the key is final.
