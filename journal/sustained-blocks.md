# Sustained blocks

One block may take a second, but a node's lag grows if the mean of consecutive blocks exceeds the interval. `BenchmarkSustainedBlocks` times mixes of full blocks on 3 million accounts,
a million orders and 200 markets.

    go test ./internal/core/replay -run '^$' -bench Sustained -benchtime 1x [-search-count 40 -search-seed 1]
