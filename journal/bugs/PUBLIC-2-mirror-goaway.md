# PUBLIC-2: a mirror fails submissions when nginx renews its connection

- **Found by:** a model that tested the public deployment.
- **How it showed:** About 1 of 1,000 submissions got 502 without any fault.
- **Cause:** The buffered request had no `GetBody`, so the transport could not repeat it after GOAWAY.
- **Fix:** `ServeUpload` sets it.
- **Cost:** None.
- **Test:** `TestBufferedUploadCanBeSentAgain`.
