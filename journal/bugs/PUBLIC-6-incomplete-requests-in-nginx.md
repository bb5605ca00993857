# PUBLIC-6: 2 MiB of incomplete requests took 2.5 GiB in nginx

A model that tested the deployment files found it.

- **How it showed.** One address started 1,024 submissions on each of 64 HTTP/2 connections.
- **Cause.** nginx buffered each request until its body was complete, so no limit of the gateway saw it.
- **Fix.** nginx passes bodies on unbuffered, writes no temporary files, and allows an address 1,280 open requests. The same case takes 158 MiB.
- **Cost.** An HTTP/2 request beyond the limit is reset instead of getting 429, and Go's transport repeats it with a growing delay. An upload advances by one HTTP/2 window for each round trip. The bound is for each address, not a total.
- **Test.** `internal/dev/nginxtest`, `TestNginxBuffersNeitherRequestsNorResponses` and `TestNginxLimitsTheOpenRequestsOfOneAddress`.

`limit_conn` with status 429 still took 1,532 MiB. A refused request stays in memory until the client reads its error page, and this client read none.
