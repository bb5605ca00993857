# What one client's requests cost the others

`BenchmarkIsolation` in `internal/node/server` sends the costliest use of every route, topic and message at one client's rate limit.
