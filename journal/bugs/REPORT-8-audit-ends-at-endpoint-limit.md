# REPORT-8: the audit ended at the first limit of its endpoint

**Found by:** A model that tested 699c950e.

**How it showed:** An endpoint that refused a range of logs, or one failed request, ended the audit with an error.

**Fix and tests:** It is the same bug as [EXTERN-7](EXTERN-7-log-range-limits.md).
