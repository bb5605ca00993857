version: "2"

run:
  allow-parallel-runners: true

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
            - "**/codec/*.go"
            - "**/ledger/*.go"
            - "**/protocol/*.go"
            - "**/internal/{book,dense,event,exchange,merkle,payout,replay,signers}/*.go"
            - "**/internal/{cosign,pricefeed,replica,replica/faulty}/*.go"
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
            - "**/{api,client,codec,keyfile,ledger,ledger/ledgerapi,ledger/ledgerhttp,protocol}/*.go"
            - "**/{examples,tools}/**/*.go"
            - "!$test"
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal, desc: a public package uses no internal package }
        core-layer:
          files:
            - "**/internal/{book,dense,event,exchange,merkle,payout,replay,signers}/*.go"
            - "!$test"
          list-mode: strict
          allow:
            - $gostd
            - github.com/tidwall/btree
            - github.com/kaldera-market/kaldera/codec
            - github.com/kaldera-market/kaldera/ledger$
            - github.com/kaldera-market/kaldera/protocol
            - github.com/kaldera-market/kaldera/internal/book
            - github.com/kaldera-market/kaldera/internal/dense
            - github.com/kaldera-market/kaldera/internal/event
            - github.com/kaldera-market/kaldera/internal/exchange
            - github.com/kaldera-market/kaldera/internal/merkle
            - github.com/kaldera-market/kaldera/internal/payout
            - github.com/kaldera-market/kaldera/internal/signers
        node-logic-layer:
          files:
            - "**/internal/{cosign,pricefeed,replica,replica/faulty}/*.go"
            - "!$test"
          list-mode: strict
          allow:
            - $gostd
            - github.com/oasisprotocol/curve25519-voi
            - github.com/kaldera-market/kaldera/codec
            - github.com/kaldera-market/kaldera/ledger$
            - github.com/kaldera-market/kaldera/protocol
            - github.com/kaldera-market/kaldera/internal/cosign
            - github.com/kaldera-market/kaldera/internal/event
            - github.com/kaldera-market/kaldera/internal/payout
            - github.com/kaldera-market/kaldera/internal/pricefeed
            - github.com/kaldera-market/kaldera/internal/replay
            - github.com/kaldera-market/kaldera/internal/replica
            - github.com/kaldera-market/kaldera/internal/signers
        utility-layer:
          files:
            - "**/internal/{httpserve,percentile,pipeline,require,wait}/*.go"
            - "!$test"
          deny:
            - { pkg: github.com/kaldera-market/kaldera, desc: a utility knows nothing about Kaldera }
        service-layer:
          files:
            - "**/internal/**/*.go"
            - "!**/internal/{admin,audit,bench,cli,devnet,launch,scenario,simulation,workload}/**"
            - "!$test"
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal/admin, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/audit, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/bench, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/devnet, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/launch, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/scenario, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/simulation, desc: a service uses no tooling }
            - { pkg: github.com/kaldera-market/kaldera/internal/workload, desc: a service uses no tooling }
        below-entry-points:
          files:
            - "**/internal/**/*.go"
            - "!**/internal/cli/**"
            - "!$test"
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal/cli, desc: only cmd/kaldera uses the CLI }
            - { pkg: github.com/kaldera-market/kaldera/web, desc: the CLI passes the page down as an fs.FS }
        ledger-simulator:
          files:
            - "**/internal/ledgersim/**"
            - "!$test"
          list-mode: lax
          allow:
            - github.com/kaldera-market/kaldera/internal/ledgersim
            - github.com/kaldera-market/kaldera/internal/httpserve
            - github.com/kaldera-market/kaldera/internal/percentile
            - github.com/kaldera-market/kaldera/internal/wait
          deny:
            - { pkg: github.com/kaldera-market/kaldera/internal, desc: the base ledger knows nothing about the exchange }
            - { pkg: github.com/kaldera-market/kaldera/protocol, desc: the base ledger knows nothing about the exchange }
  exclusions:
    paths:
      - node_modules
    rules:
      - linters: [forbidigo]
        path-except: ^(codec|ledger|protocol|internal/(book|dense|event|exchange|merkle|payout|replay|signers|cosign|pricefeed|replica(/faulty)?))/[^/]+\.go$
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
