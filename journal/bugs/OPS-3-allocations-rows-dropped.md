# OPS-3: `genesis assemble` dropped holders without an error

**Found by** a model that tested the operators' tools. **Promises:** O2, O3.

**How it showed.** Two ditto marks gave one holder the next one's tokens and that one nothing. A semicolon file joined to a comma file lost all its rows. A total of 0 was accepted.

**Cause.** Patterns looked for particular shapes of a hidden row inside the parser's result, and each new shape escaped them.

**Fix.** Every line of the raw text that holds an address must have given an allocation. Requiring that of every *address* would refuse a column of referrers.
Only an empty total is skipped. `1.23457E+05`, and `1,500` before an `id` column, are refused as ambiguous.

**Cost.** Some correct files are now refused with a reason: an address in a title, an exact `1.00000E+05`, and a three-digit id directly after a small amount.

**Test.** All eleven cases of `TestNoHolderOrDigitIsDroppedSilently` failed before the fix.
