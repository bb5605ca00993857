# REPORT-4: the archiver repeated "Access Denied" without `s3:ListBucket`

- **Found by:** a model that tested 699c950e. **Promises:** none.
- **How it showed:** Against a mock of S3's 403 for a missing object, it wrote nothing and gave no reason. EXTERN-8 is the same bug.
- **Cause:** Only `NoSuchKey` means absence, and nothing named the permission that it needs.
- **Fix:** The errors and the manual name the permissions. A denial still never counts as absence, or the archiver could replace an index that it cannot read.
- **Cost:** None. It was not tried against Amazon S3.
- **Test:** `TestDeniedRequestNamesThePermissionAndIsNoAbsence`.
