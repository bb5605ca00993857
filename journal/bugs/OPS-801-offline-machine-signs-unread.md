# OPS-801: an offline machine of 0.5.0 signs files that it cannot show

**Found by:** A model that followed the changelog's upgrade steps. The conditions of rules version 6 caused it.

**How it showed:** After the activation, `tx sign` of 0.5.0 printed `UNKNOWN OPERATION` for a withdrawal's file, without amount or recipient, and signed it. The withdrawal was paid as intended.

**Cause:** Each operation now ends with the exchange id, which 0.5.0 cannot decode. The upgrade steps named only traders' clients and connectors.

**Fix:** Step 3 names the offline machines, before the vote. A released binary cannot be changed, so one that is not upgraded still behaves so. No test covers the sentence.
