# EXTERN-8: S3 answers 403 for a missing key

**Found by:** A model that compared 699c950e with the documents of external services.

**How it showed:** Without `s3:ListBucket`, the archiver cannot tell that an object is absent, and writes nothing.

**Fix and tests:** It is the same bug as [REPORT-4](REPORT-4-bucket-without-list-permission.md).
