version: "2"

run:
  allow-parallel-runners: true
  build-tags:
    - ccxt
    - clientcases
    - knownbugs
    - nginx
    - plantedbugs
    - s3

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - funlen
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usetesting
  settings:
    funlen:
      lines: 70
      statements: -1
    nolintlint:
      require-explanation: true
      require-specific: true
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      forbid:
        - pattern: ^(float32|float64|complex64|complex128|big\.Float|big\.NewFloat|strconv\.(Parse|Format)Float)$
          msg: the deterministic core uses integer arithmetic only
        - pattern: ^(fmt\.Print.*|print|println)$
          msg: the deterministic core performs no I/O
    depguard:
      rules:
        no-clock-or-io:
          files:
            - "**/{codec,ledger,ledger/shard,protocol}/*.go"
            - "**/internal/{core,controller}/**"
            - "!**/*test/*.go"
            - "!$test"
          deny:
            - { pkg: time, desc: the deterministic core has no clock }
            - { pkg: os, desc: the deterministic core performs no I/O }
            - { pkg: net, desc: the deterministic core performs no I/O }
            - { pkg: log, desc: the deterministic core performs no I/O }
            - { pkg: syscall, desc: the deterministic core performs no I/O }
            - { pkg: math/rand, desc: the deterministic core has no randomness }
            - { pkg: crypto/rand, desc: the deterministic core has no randomness }
        public-layer:
          files:
            - "**/{api,client,codec,keyfile,ledger,ledger/ledgerapi,ledger/ledgerhttp,ledger/shard,protocol}/*.go"
            - "**/{client,examples,tools}/**/*.go"
            - "!$test"
          list-mode: lax
          allow:
            - github.com/kaldera-market/kaldera/internal/util
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal, desc: a public package uses no internal package but the utilities }
        core-layer:
          files: ["**/internal/core/**", "!**/*test/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/tidwall/btree
            - github.com/kaldera-market/kaldera/ledger/shard
            - github.com/kaldera-market/kaldera/codec
            - github.com/kaldera-market/kaldera/ledger$
            - github.com/kaldera-market/kaldera/protocol
            - github.com/kaldera-market/kaldera/internal/core
        controller-layer:
          files: ["**/internal/controller/**", "!**/*test/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/oasisprotocol/curve25519-voi
            - github.com/kaldera-market/kaldera/api
            - github.com/kaldera-market/kaldera/codec
            - github.com/kaldera-market/kaldera/ledger$
            - github.com/kaldera-market/kaldera/protocol
            - github.com/kaldera-market/kaldera/internal/core
            - github.com/kaldera-market/kaldera/internal/controller
            - github.com/kaldera-market/kaldera/internal/util/backoff
            - github.com/kaldera-market/kaldera/ledger/ledgerapi
            - github.com/kaldera-market/kaldera/ledger/shard
        utility-layer:
          files: ["**/internal/util/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kaldera-market/kaldera/internal/util
          deny:
            - { pkg: github.com/kaldera-market/kaldera, desc: a utility knows nothing about Kaldera }
        node-layer:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal/ops, desc: the node uses no operator tool }
        production:
          files: ["**/internal/{node,ops}/**", "!$test"]
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal/dev, desc: a launched network runs no test tooling }
        below-entry-points:
          files: ["**/internal/**/*.go", "!**/internal/cli/**", "!$test"]
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal/cli, desc: only cmd/kaldera uses the CLI }
            - { pkg: github.com/kaldera-market/kaldera/web, desc: the CLI passes the page down as an fs.FS }
        ledger-simulator:
          files: ["**/internal/ledgersim/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kaldera-market/kaldera/internal/archive$
            - github.com/kaldera-market/kaldera/internal/ledgersim
            - github.com/kaldera-market/kaldera/internal/util
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal, desc: the base ledger knows nothing about the exchange }
            - { pkg: github.com/kaldera-market/kaldera/protocol, desc: the base ledger knows nothing about the exchange }
  exclusions:
    paths:
      - node_modules
    rules:
      - linters: [forbidigo]
        path-except: ^((codec|ledger|protocol)/[^/]+|internal/(core|controller)/.+)\.go$
      - linters: [forbidigo, funlen]
        path: _test\.go$
      # A deferred Close releases a reader. Writers check Close or Sync explicitly.
      - linters: [errcheck]
        source: defer .*\.Close(Now)?\(\)

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
