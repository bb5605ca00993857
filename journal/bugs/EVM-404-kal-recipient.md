# EVM-404: the rules paid a `kal` address on an EVM chain

**Found by:** A model that listed the root causes of the known issues of 699c950e.

**How it showed:** A program that built its own payload could withdraw to the 20 bytes of an Ed25519 key's address. The contract paid it, and no EVM key could spend the coins. Only the clients refused that.

**Cause:** An operation holds 20 untyped bytes.

**Fix:** From rules version 6, a withdrawal, a token transfer or a listing that pays another account needs the condition `NamesWallet` on an EVM chain, and is rejected with it on the simulated ledger. The clients set it only for an address in the `0x` form.
A memo is exempt, because the deriver accepts only that form there. Checksummed text in the operation would cost 22 more bytes and prove no more, since a program can compute it from any bytes.

**Cost:** One byte. Clients of 0.5.0 can pay only their own address after the activation. Any client's payment that is in flight at the activation is rejected, and so can a TypeScript payment in the next 30 s. Each is safe to repeat.

**What remains:** A program that sets the condition for an Ed25519 key's bytes still loses the coins.

**No rule keeps both the protection and the programs of 0.5.0.** Their payload for a wallet and their payload for an Ed25519 key with the same 20 bytes are identical, and neither recipient need have appeared on the chain.
A rule therefore pays both or neither. Exempting upgraded networks would leave the loss on every existing one, so the rule stays.

**Tests:** `TestEVMChainPaysAnotherAccountOnlyIfItIsNamedAsAWallet`, `TestWithdrawalToAnotherWalletIsPaid` on geth, and the last test of `conditions.test.ts`. The audit checks the rule, and the reference model has it on both kinds of ledger. The simulation has no EVM chain, so it covers only the rejection on the simulated ledger.

The reproductions of CHAIN-1, CHAIN-8 and CHAIN-16 build withdrawals to other addresses by hand, and so need the condition's byte in their `encode_withdrawal`. Copies with only that change pass.
