# The page needs Node.js 20.19 or later. Without it, "go build ./cmd/kaldera" builds everything else.

NPM := npm --prefix web
WEB_DEPENDENCIES := web/node_modules/.package-lock.json
CONTRACT_DEPENDENCIES := evm/contracts/node_modules/.package-lock.json
CCXT_DIRECTORY := internal/connect/testdata/ccxt
CCXT_DEPENDENCIES := $(CCXT_DIRECTORY)/node_modules/.package-lock.json
SCRIPTS_DIRECTORY := internal/dev/knownbugs/testdata
# A parallel test runs up to five replicas, whose timeouts expire if every CPU has a test of every package.
GO_TEST := cpu_count=$$(nproc); go test -timeout 30m -p $$((cpu_count < 4 ? 4 : cpu_count / 4 + 3)) -parallel $$((cpu_count < 4 ? cpu_count : 4))
# These packages and their tests start no goroutine that shares data. The race tests of internal/node and
# internal/ledgersim/service cover their use from several goroutines.
SEQUENTIAL_PACKAGES := ./internal/controller/... ./internal/core/payout ./internal/core/registry ./internal/ledgersim \
	./internal/ledgersim/replication/consensus

.PHONY: build page devnet wire-types lint-web lint-scripts test test-go test-race test-web test-browser test-nginx test-s3 test-ccxt test-known-bugs test-client-cases
.PHONY: build-evm devnet-evm contracts check-contracts test-evm test-evm-web

build: page
	go build -o bin/kaldera ./cmd/kaldera

page: $(WEB_DEPENDENCIES)
	$(NPM) run build

# Example: make devnet DEVNET_FLAGS="--nodes 5 --block-interval 1s"
devnet: build
	bin/kaldera devnet $(DEVNET_FLAGS)

# Regenerates the TypeScript types of the API from its OpenAPI document.
wire-types: $(WEB_DEPENDENCIES)
	node web/client/scripts/generate-wire-types.js

lint-web: $(WEB_DEPENDENCIES)
	node web/client/scripts/generate-wire-types.js --check
	$(NPM) run lint

# Needs pyflakes3 and mypy. Each directory is checked separately, because module names repeat.
lint-scripts:
	pyflakes3 $(SCRIPTS_DIRECTORY)
	for directory in $(sort $(dir $(wildcard $(SCRIPTS_DIRECTORY)/*/*.py))); do \
		mypy --disallow-untyped-defs --disallow-any-generics --cache-dir /dev/null $(SCRIPTS_DIRECTORY)/*.py $$directory*.py || exit 1; \
	done

# The Go tests with real processes mostly wait, so the web tests run beside them.
test:
	$(MAKE) -j 2 test-go test-web

# Most tests have a small heap, which by default is collected almost continuously.
test-go test-race: export GOGC := 400

test-go:
	$(GO_TEST) ./...

# Needs a C compiler.
test-race:
	@$(GO_TEST) -race $(filter-out $(shell go list $(SEQUENTIAL_PACKAGES)),$(shell go list ./...))

test-web: $(WEB_DEPENDENCIES)
	$(NPM) test

# Needs Chromium on PATH, or its path in CHROMIUM_PATH.
test-browser: build
	$(NPM) run test:browser

$(WEB_DEPENDENCIES): web/package-lock.json
	$(NPM) ci --no-audit --no-fund

# Runs one table of calls with both clients on both transports. test-evm-web runs it on geth.
test-client-cases: $(WEB_DEPENDENCIES)
	go test -count 1 -tags clientcases ./internal/dev/clientcases

# Needs nginx on PATH.
test-nginx: page
	go test -count 1 -tags nginx ./internal/dev/nginxtest

# Needs SeaweedFS's weed on PATH.
test-s3:
	go test -count 1 -tags s3 -run S3 ./internal/archive/location

# Runs the unmodified ccxt package against "kaldera connect".
test-ccxt: $(CCXT_DEPENDENCIES)
	go test -count 1 -tags ccxt -run CCXT ./internal/connect
	go test -count 1 -tags ccxt ./internal/connect -directory-fault lost
	go test -count 1 -tags ccxt ./internal/connect -directory-fault restored

$(CCXT_DEPENDENCIES): $(CCXT_DIRECTORY)/package-lock.json
	npm --prefix $(CCXT_DIRECTORY) ci --no-audit --no-fund --ignore-scripts

# Runs each open bug's script as an expected failure. Needs root, Python 3, iproute2 and nftables.
test-known-bugs: build
	go test -v -count 1 -timeout 60m -tags knownbugs ./internal/dev/knownbugs

# evm/ is a module of its own, so that kaldera does not link go-ethereum. geth needs a C compiler.
build-evm: build
	go -C evm build -o ../bin/kaldera-evm ./cmd/kaldera-evm
	install "$$(go -C evm tool -n geth)" bin/geth

devnet-evm: build-evm
	bin/kaldera devnet --evm --dir devnet-evm $(DEVNET_FLAGS)

# Compiles evm/contracts/*.sol into the committed files of evm/contracts/build.
contracts: $(CONTRACT_DEPENDENCIES)
	node evm/contracts/compile.js

check-contracts: $(CONTRACT_DEPENDENCIES)
	node evm/contracts/compile.js --check

$(CONTRACT_DEPENDENCIES): evm/contracts/package-lock.json
	npm --prefix evm/contracts ci --no-audit --no-fund --ignore-scripts

# The first line builds geth once for all packages. The linter runs vet, which would also analyze go-ethereum here.
test-evm:
	go -C evm tool -n geth
	cd evm; $(GO_TEST) -vet off ./...

# Runs viem, the TypeScript client and the page on geth. Needs Chromium.
test-evm-web: build-evm
	$(NPM) run test:evm
	go -C evm test -count 1 -vet off -tags clientcases -run ClientCases ./internal/evmnet
