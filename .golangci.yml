version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        router: # The router's program must stay small.
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/tidepool-lab/**", "!**/compare/**"]
          deny:
            - pkg: tidepool.example/tidepool/internal/lab
              desc: the lab is not part of the router's program
            - pkg: html/template
              desc: templates stop the linker from dropping unused methods
            - pkg: regexp
              desc: with its Unicode tables it takes 250 KB on MIPS
            - pkg: text/template
              desc: templates stop the linker from dropping unused methods
        # The parts of the protocol import one way, in the order of internal/protocol/doc.go. Each rule bars a part from all before it.
        before-wire:
          files: ["**/internal/protocol/scope/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/wire, desc: it comes later in internal/protocol/doc.go}]
        before-meshtime:
          files: ["**/internal/protocol/{scope,wire}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/meshtime, desc: it comes later in internal/protocol/doc.go}]
        before-env:
          files: ["**/internal/protocol/{scope,wire,meshtime}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/env, desc: it comes later in internal/protocol/doc.go}]
        before-revision:
          files: ["**/internal/protocol/{scope,wire,meshtime,env}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/revision, desc: it comes later in internal/protocol/doc.go}]
        before-sampling:
          files: ["**/internal/protocol/{scope,wire,meshtime,env,revision}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/sampling, desc: it comes later in internal/protocol/doc.go}]
        before-presence:
          files: ["**/internal/protocol/{scope,wire,meshtime,env,revision,sampling}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/presence, desc: it comes later in internal/protocol/doc.go}]
        before-submit:
          files: ["**/internal/protocol/{scope,wire,meshtime,env,revision,sampling,presence}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/submit, desc: it comes later in internal/protocol/doc.go}]
        before-seal:
          files: ["**/internal/protocol/{scope,wire,meshtime,env,revision,sampling,presence,submit}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/seal, desc: it comes later in internal/protocol/doc.go}]
        before-mixing:
          files: ["**/internal/protocol/{scope,wire,meshtime,env,revision,sampling,presence,submit,seal}/*.go"]
          deny: [{pkg: tidepool.example/tidepool/internal/protocol/mixing, desc: it comes later in internal/protocol/doc.go}]
    exhaustive:
      default-signifies-exhaustive: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^testing\.(T|TB|B|common)\.Skip
          msg: use testenv.Need, which names the skip and fails in CI
    funlen:
      lines: 80
      statements: 50
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Close, Flush, Print and os.Remove
    rules:
      - path: _test\.go # Tables of cases are long, and helpers may take a constant.
        linters: [funlen, unparam]
      - path: internal/(protocol/wire/kind|engine/wire/wire)\.go # One comment heads the table of Kind methods.
        linters: [revive]
        text: Kind should have comment
      - path: internal/testenv/(need|long)\.go
        linters: [forbidigo]

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
